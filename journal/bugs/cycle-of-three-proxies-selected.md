# A proxy selected its own downstream proxy two hops away

**Found by** an independent model tester (area: proxies). It was a regression of [this fix](lagging-proxy-accepts-no-session.md), and is partly open.

**How it showed.** A proxy listed its member and the last proxy of its own chain of three. In 5 of 24 graceful restarts of the member it selected that proxy, and puts failed with an unknown outcome.

**Cause.** A proxy that cannot synchronize accepts a session after 250 ms if it still reports a leader. The loss of the leader takes up to 250 ms for each hop.

**Fix.** A proxy that knows of no backlog waits 250 ms for each proxy upstream of it, up to 750 ms.

**Cost.** If the members are of `b848b8a`, which report no backlog, a session with the third or a later proxy of a lagging chain begins up to 500 ms later.

**Open.** A cycle of five or more proxies, or of three with a backlog, can still be selected until its hop count ends it. A longer wait would reach the client's silence timeout or, with a backlog, [delay renewals](lagging-failover-expires-leases.md). Passing on the loss of the leader sooner would expose each short failover to the whole chain. Neither was tried.

**Tests.** `TestProxyInShortCycleAcceptsNoSessionAfterLossOfMember` and `TestLaggingProxyAcceptsSessionBeforeSilenceTimeout` in `internal/api`. `TestProxyInLongOrLaggingCycleAcceptsNoSessionAfterLossOfMember` is the expected failure.
