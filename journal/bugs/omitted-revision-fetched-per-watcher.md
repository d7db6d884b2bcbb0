# Each watcher of a proxy fetches an omitted revision (open)

**Found by** an independent model tester (clients). It is a cost of [omissions](large-deletion-stalls-proxy.md).

**How it shows.** After a large deletion, the traffic from the member to the proxy grows with the number of watchers of the deleted range, and they receive the revision late. No event is lost or reordered.

**Cause.** The proxy keeps no copy of an omitted revision, and the read of a large revision is not shared between watchers.

**State.** No fix has been built. It needs a cache of such pages that is charged to the memory or disk budget and erased by a purge. Undoing the omissions would again delay every watcher and default read of the proxy, which was worse.

**Test.** `TestOmittedRevisionIsReadOnceForAllWatchers` in `internal/mirror` is the expected failure.
