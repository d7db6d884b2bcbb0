# Default reads timed out over eight slow links

**Found by** an independent model tester (area: fixes of the proxy), after [an earlier fix](chain-doubles-barrier-latency.md).

**How it showed.** With eight links of 300 ms, about half of the default reads on the last proxy timed out. With links of 100 ms, ten new watches a second raised their median from 0.8 to 2.5 s.

**Cause.** A proxy started a barrier only after the synchronization that was requested with or before it. Each hop added round trips to the member, so the latency grew with the square of the chain's length.

**Fix.** Once the subscription is open, a barrier starts when its request arrives. Over eight links of 300 ms, with ten new watches a second, no read of 194 failed, against 121 of 187 before. The median is 2.5 s, of which the links take 2.4 s. A new watch there still takes about 4 s.

**Cost.** A `barrier_id` can complete before an earlier `sync_id`. No client depends on that order, also in `b848b8a`: a proxy loads a copy only after its own synchronization, and a Go cache selects its keys in its first request.

**Test.** `TestBarrierOfProxyDoesNotWaitForSynchronization` in `internal/api`. The expected failure of that name measured when the combined request was passed on, which the fix does not change. Its replacement calls `Subscribe`, and requires barriers to complete while a synchronization is blocked.
