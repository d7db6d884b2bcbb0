# A proxy refused a revision that it had just returned

**Found by** an independent model tester (clients).

**How it showed.** Between two pages of a serializable list, a proxy moved to a follower that was 200 ms behind. The second page failed with `required revision is a future revision`.

**Cause.** The [ordering of serializable reads](serializable-reads-go-backwards.md) compared only the revisions of successful responses.

**Fix.** That error repeats the request as a default read, on a forwarding member too.

**Cost.** Without a quorum, a forwarded serializable Txn that reads a future revision fails for lack of a leader instead. The first fix did that to a Range too, as its tester found. A Range is now repeated only for a revision that the proxy has reached.

**Test.** `TestProxyDoesNotReportReturnedRevisionAsFuture` in `internal/api`.
