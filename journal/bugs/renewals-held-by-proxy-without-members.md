# A proxy that had lost all members held its clients' renewals

**Found by** an independent model tester (area: fixes of memory, leases and listeners).

**How it showed.** Clients had two proxies as endpoints, and one proxy was cut off from the members. Nearly all leases of 3 s on that proxy expired, and some of 5 s. It was a regression of [the proxy's own renewal stream](renewals-lost-behind-proxy.md).

**Cause.** Only a member ended a stream for want of a leader. A proxy kept it until both of its `Renewer`s had failed, which took 1 s of silence and 2 s of waiting for a session. clientv3 tries another endpoint only after the end of its stream.

**Fix.** A proxy ends a stream with pending renewals once both `Renewer`s are disconnected: without a session that has a leader and has received a byte in the last 500 ms. A second link that has just started gets 500 ms to connect.

The first attempt also kept a member's wait of 500 ms for each renewal, and still lost 1 of 15 leases. Probably clientv3's round robin had selected the same proxy again, and the second wait used up the TTL. Without that wait, 12 of 12 runs lost nothing. The choice of the endpoint remains the client's, at one attempt in 500 ms.

**Cost.** While no member has a leader, the clients of a proxy reopen their renewal streams twice a second.

**Test.** `TestProxyThatReachesNoLeaderEndsStreamWithUnansweredRenewal` in `internal/api`.
