# A proxy selected its own downstream proxy two hops away

**Found by** an independent model tester (area: proxies). It was a regression of [this fix](lagging-proxy-accepts-no-session.md). That fix stays, because it ended a loss of leases without any cycle.

**How it showed.** A proxy listed its member and the last proxy of its own chain of three. In 5 of 24 graceful restarts of the member it selected that proxy, and puts failed with an unknown outcome.

**Cause.** A proxy that cannot synchronize accepts a session after 250 ms if it still reports a leader. The loss of the leader takes up to 250 ms for each hop.

**Reverted attempt** (`9a7d556`). A proxy without a known backlog waited 250 ms for each proxy upstream of it, up to 750 ms. That covered cycles of up to four, but the next tester found that it harmed chains without a cycle. With four links of 100 ms, a failover ended 22 and 27 sessions of 3 s in ten pauses, against 1 and 0 before, because a fallback has 500 ms to connect. With links of 300 ms, the fifth proxy never connected.

Passing on the loss of the leader sooner would expose each short failover to the whole chain, and was not tried.

**Fix.** No timing can tell a cycle from a slow chain, so each proxy adds a random id to the state that it passes on, and refuses a server that lists its own.

**Tests.** `TestLinkRefusesItsOwnDownstreamProxy` in `internal/upstream` replaces the expected failure, which tested the delay. `TestLaggingProxyAcceptsSessionBeforeSilenceTimeout` in `internal/api` bounds the wait.
