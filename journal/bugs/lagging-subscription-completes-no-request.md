# A lagging proxy completed no barrier, and kept purged values

**Found by** independent model testers (areas: record, proxy).

**How it showed.** On a proxy that was a constant 2.7 s behind, a default read timed out after 7 s. After a purge, such a proxy kept the purged value in 26 MiB of files, with a disk budget of 8 MiB.

**Cause.** The server completed barriers and sync ids only in a response that was fully current. A retired copy is dropped only when its sync id completes.

**Fix.** `watch.CompletionQueue` records the hub's revision for each request, and completes it when a page reaches that. This alone was too slow for the purge: a backlog of 75 MiB on a link of 2 MiB/s still takes 37 s. So a proxy whose retirement is unconfirmed after a second replaces its subscription, which drops the copy at once.

The reproduction of the read had already passed by accident, because a proxy forwards new reads while it is intermediate. Reads that were waiting when it began to lag, new watches and the Go cache's barriers still hung.

**Cost.** The new subscription repeats up to one flow control window, or the beginning of a large revision.

**Test.** `TestRequestsCompleteOnSubscriptionThatStaysBehind` in `internal/mirror`, and `TestPurgeErasesCopyOfProxyThatStaysBehind` in `cmd/revstore`.

## The fix caused a gap in watches

An independent model tester (area: clients and connectors) found that a new watch through a proxy could then silently miss events. A page that finished one large revision continued into the next with the old selection, although the sync id had completed with the first. Completing only at a current poll had hidden that. Such a page now ends with its revision. The model test had missed it, because its server handled a request and polled in one step. `TestNewWatcherMissesNothingAfterConsecutiveLargeRevisions` separates the two.

That second fix passed the page's last revision to the catch-up deficit in place of the hub's, so a subscription within a large revision always waited for the background share. An independent model tester (area: fixes of the proxy) saw it in the diff. `TestSubscriptionWithinLargeRevisionIsExemptOnceWritesPassIt` shows it.
