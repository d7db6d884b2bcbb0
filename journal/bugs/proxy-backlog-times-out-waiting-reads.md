# A read that waited when its proxy fell behind timed out

**Found by** an independent model tester (area: clients).

**How it showed.** A proxy's links stalled during a burst of 80 MB. A default read of a copied key that began 100 ms before the end of the stall failed after 7 s. Later reads were forwarded, and took 250 ms.

**Cause.** The proxy chose between its copy and forwarding once, before the barrier, and the barrier completes only after the backlog. [An earlier fix](lagging-subscription-completes-no-request.md) had made it complete at all.

**Fix.** A waiting `Range` or `RangeStream` checks every 250 ms whether the proxy has a backlog, and is then forwarded. It now takes 0.7 s.

The proxy's own revision does not suffice for that check. A proxy that resubscribes to a lagging one gets no response, so its copy looks current. It therefore also uses `is_intermediate` of its session's heartbeats, and passes the flag on in its own. Forwarding after a fixed timeout was rejected: each election or overload would send all waiting lists to the members, and each proxy of a chain would add its timeout.

**Cost.** One timer for each read of a copy. Members of `b848b8a` do not set the flag, so the bug stays until they are upgraded. A proxy's health checks and a `ReadEvents` beyond its revision still wait for the barrier.

**Tests.** `TestProxyForwardsWaitingReadOnceItLags` and `TestProxyForwardsReadsWhileItResubscribesToLaggingProxy` in `cmd/revstore`.
