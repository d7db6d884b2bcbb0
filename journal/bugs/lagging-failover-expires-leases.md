# Renewed leases expired when one of two lagging upstream proxies went silent

**Found by** an independent model tester (area: proxies). It is partly open.

**How it showed.** A proxy listed two proxies with a backlog, and the selected one was paused for 5 s. Renewed leases of 3 s and 4 s expired in 3 of 10 pauses.

**Cause.** A lagging proxy confirms no barrier in time, and two checks needed one. The session was always stalled, so a selection that requires a barrier was nearly always running, and it rejected the live endpoint even after the session had ended. And a working fallback session did not count as reaching a leader, so new streams of renewals were refused while the main link had no session.

**Fix.** A selection starts again, without the need for a barrier, when the stalled session with a proxy ends. A fallback session with a proxy that reports a backlog needs no barrier. Sessions with members are unchanged. No lease expired in 30 pauses.

Accepting the attempts that already wait was rejected without a trial, because it could select the silent proxy again.

**Cost.** After that restart, a link can select a proxy that confirms no barrier for another reason, as after any failure. Members of `b848b8a` report no backlog, so the second part needs their upgrade.

**Open.** With saturated links and a third proxy in the chain, clientv3 still gave up 2 leases of 3 s in 19 pauses; without the fix it gave up 70 leases in 22. The failover includes 250 ms for which a lagging proxy delays a new session. A trial that omitted this wait for fallback sessions still lost one lease in 22 pauses. It would also let a lagging proxy win against a current one, and admit a cycle of two, so it was dropped.

**Tests.** `TestLaggingProxyReplacesStalledSessionOnceThatEnds` and `TestOnlyProxyWithBacklogReachesLeaderWithoutBarrier` in `internal/upstream`. `TestLaggingProxyAcceptsSessionWithoutDelay` in `internal/api` is an expected failure that shows the delay, not the loss.
