# Each watcher of a proxy fetched an omitted revision

**Found by** an independent model tester (clients). It was a cost of [omissions](large-deletion-stalls-proxy.md).

**How it showed.** After a large deletion, the traffic from the member to the proxy grew with the number of watchers of the deleted range, and they received the revision late. No event was lost or reordered.

**Cause.** The proxy keeps no copy of an omitted revision, and each watcher reads a large revision in parts at its own pace.

**Fix.** Watchers of one range and format request the same pages. The proxy keeps the pages of single revisions for 10 s, up to the share for replayed events (48 MiB at most), and concurrent requests share one call. A watcher that finds its pages catches up with the one that fetches them, so this also works for a revision that exceeds the share. As with its copies, the proxy uses no page at or below the oldest revision, so none after a purge. A file on disk would hold any revision, but needs a budget and an erasure of its own.

A deletion of values of 2 KB, with 20 watchers that have `prev_kv` and a proxy without a copy, three alternating runs on a busy host:

| Keys | MiB from the member: before, after | Seconds until all have it: before | After |
|--:|---|---|---|
| 5,000 | 410, 19 | 3.1, 3.4, 3.0 | 0.7, 0.9, 0.8 |
| 50,000 | 4,185, 398 | 25, 26, 24 | 11, 10, 8 |

**What remains.** A page is twice as large as the part that it is fetched for, and a revision above the share is fetched once more for its measurement. A watcher that falls more than the share behind the others fetches for itself, like any lagging watcher of a range without a copy.

**Tests.** `TestOmittedRevisionIsReadOnceForAllWatchers` and `TestPagesOfOmittedRevisionExpireAndAreNotSharedAfterAnError` in `internal/mirror`.
