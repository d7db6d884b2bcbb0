# A proxy lost the leases that its only member could still renew

**Found by** two independent model testers (clients; proxy fixes).

**How it showed.** The proxy's only endpoint had a full disk, or had lost its leader while it reached another member. Direct clients of that member kept their leases, and those of the proxy lost them.

**Cause.** A proxy sends renewals only on a session, and a session needs heartbeats that name a leader. A member that does not serve refuses `Delta.Subscribe`, and one without a leader names none. The proxy then refused the renewals itself.

**Fix.** The proxy's second connection marks its heartbeat call, and a member or proxy that would forward renewals forwards that call too. A proxy without a leader admits a stream of renewals while that connection reaches one. Earlier releases ignore the mark.

Chains were first left out, for fear that two proxies which list each other would sustain each other's sessions. They cannot: every relayed heartbeat comes from a server that has a leader, and a count of hops ends a cycle.

**Open.** A proxy that has never had a session is not ready, and refuses renewals too. It does not know its cluster yet, so it could not tell whether the lease that it renews is its client's.

**Tests.** `TestProxyRenewsThroughItsOnlyMemberWhileThatForwards` and `TestSecondProxyRenewsThroughMemberThatForwards` in `internal/api`. `TestNewProxyRenewsThroughMemberThatForwards` is the expected failure.

**Second round.** An independent model tester (lease fixes) confirmed the original cases, from 0 to 15 of 15 leases, and still lost up to 10 of 60 leases of 3 s. The second connection had opened while the member still named its leader, and was replaced only a second later. It now ends as soon as its server loses the leader. With one endpoint, it also no longer reconnects for a late renewal. `TestFallbackLeavesSessionWhoseMemberLosesItsLeader` shows the first part.
