# A proxy stayed on a member that could not serve it

**Found by** independent model testers (areas: proxy, leads).

**How it showed.** Three ways, each for as long as it was observed:

- The member heard its leader but could not send to it. Every write and default read timed out.
- The member refused the delta stream at its limit of streams. New watches got nothing.
- One leaderless member of the old cluster still ran after a restore from backup. The proxy ignored the four new ones.

**Cause.** A session counted as healthy if bytes arrived and named a leader. `Link.Run` also tested for an open session before it tested for `ErrClusterReplaced`.

**Fix.** Each session requests a read barrier once a second. If one is incomplete for 2 s, and [the link itself is not the cause](slow-link-restarts-session.md), the link moves, but only to a server that confirms one within a second. Without that condition, proxies would circle in a cluster that is slow as a whole, and each move can fail writes in flight. Ten refused subscriptions in a row end the session. A majority of foreign endpoints wins over an old one without a leader. The Go cache shares all three.

**Cost.** One ReadIndex request a second for each proxy and cache, so a member with proxies is never quite idle.

**Test.** `TestLinkLeavesServerThatConfirmsNoBarrierOnlyForOneThatDoes` and `TestLeaderlessSurvivorDoesNotHideNewCluster` in `internal/api`, and `TestProxyLeavesSessionThatRefusesItsSubscriptions` in `cmd/revstore`.
