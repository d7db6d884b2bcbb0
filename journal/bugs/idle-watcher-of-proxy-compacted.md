# A purge ends the idle watchers of a proxy that is behind (partly open)

**Found by** an independent model tester (area: proxy).

**How it shows.** A purge directly follows a large deletion. A proxy's watcher of a range that never changed ends with the compacted error, while the same watcher on a member continues. No event is skipped silently.

**Cause.** A proxy has one cursor for all ranges. If the purge overtakes it, the member ends the whole subscription, and the proxy cannot tell which ranges had events in the gap.

**Fix.** The member answers an overtaken subscription with an [omission](large-deletion-stalls-proxy.md) up to its current revision. It names only the ranges that have changed, each with its first event, so only watchers that have lost an event end. Omitting just the discarded revisions was rejected: the cursor would stay at the edge of the window.

A second path had the same effect. If a watcher's `ReadEvents` met a purge that the delta stream had not reported yet, the whole watch stream ended, and its idle watchers resumed at old revisions. Now only that watcher ends.

**Cost.** None beyond that of an omission.

**Open.** Two cases remain. If the proxy was disconnected, no member has tracked its ranges, and the purge has erased the only record of which keys changed. Comparing a copy with the current state would miss a key that was created and deleted in the gap, so no fix is possible without keeping what a purge must erase. And a selection merges overlapping ranges, so a watcher of an idle key inside a changed range counts as changed. A fix needs a feed on the member for each of the proxy's watchers, which is the load that a proxy exists to remove. It was not tried.

**Tests.** `TestIdleWatcherOfProxySurvivesPurgeOfOtherRange` and `TestUnreportedPurgeEndsOnlyTheWatcherThatReadsFromSource` in `internal/mirror`. The first replaces a test that paused a proxy's process, which a slow purge turned into the disconnected case. `TestIdleWatcherSurvivesPurgeThatHidesChangedKeys` shows both open cases as an expected failure.
