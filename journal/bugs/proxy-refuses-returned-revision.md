# A proxy refused a revision that it had just returned

**Found by** an independent model tester (clients).

**How it showed.** Between two pages of a serializable list, a proxy moved to a follower that was 200 ms behind. The second page failed with `required revision is a future revision`.

**Cause.** The [ordering of serializable reads](serializable-reads-go-backwards.md) compared only the revisions of successful responses.

**Fix.** That error repeats the request as a default read, on a forwarding member too.

**Cost.** Without a quorum, a forwarded serializable read of a future revision times out instead.

**Test.** `TestProxyDoesNotReportReturnedRevisionAsFuture` in `internal/api`.
