# No barrier completed through a proxy that stayed over 7 s behind

**Found by** an independent model tester (area: proxies).

**How it showed.** With a constant lag of 10 s, a Go cache had the last acknowledged write after 10.5 s, but `WaitForBarrier` still waited after 50 s.

**Cause.** For a subscription's barrier, the proxy used the wait of a read, which ends after 7 s. Each retry requested a new barrier, behind the whole backlog.

**Fix.** A subscription requests one barrier, and waits for it without a timeout. It now takes 11 s. The server's other waits for a barrier belong to calls that report the timeout, such as the [health checks](lagging-proxy-fails-health-checks.md).

**Test.** `TestBarrierCompletesThroughProxyWithConstantLag` in `cmd/revstore`.
