# A burst of watches stalled a proxy's streams

**Found by** an independent model tester (clients).

**How it showed.** With 40 ms to the members, 300 clients that replaced their watches on a downstream proxy made its default reads time out. On one proxy at 20 ms, a client that had cancelled 1,000 watches waited 25 s for its next.

**Cause.** A proxy synchronized with its upstream server for each request of a stream, one after the other. A downstream proxy's barriers waited in the same queue.

**Fix.** A proxy combines the requests of a subscription that arrive during a synchronization, as their sender would have. Holding them back in the sender, as the tester proposed, would not have covered Go caches or older proxies. A cancellation needs no synchronization.

**Cost.** The response to a cancellation can have an older revision, as on a follower. Each watch that one client stream creates still takes a round trip; clientv3 waits for each anyway.

**Tests.** `TestQueuedSubscribeRequestsShareOneRoundTrip` and `TestCancellationOfWatcherNeedsNoRoundTrip` in `internal/api`.
