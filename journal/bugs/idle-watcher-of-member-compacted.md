# A purge ends the idle watchers of a member that was cut off (open)

**Found by** an independent model tester (clients).

**How it shows.** A follower is cut off for 5 s, while other keys are written and the history is purged. Afterwards, its watcher of a range that never changed ends with the compacted error. No event is skipped silently.

**Cause.** The purge has erased the missed log entries, so the follower installs a snapshot. That starts after the watcher's revision.

**Why no fix is possible.** Take two histories that differ only in the name of a key that was created and deleted in the gap: inside the watched range, or outside. The watcher must end in the first and should continue in the second. But a purge must erase that name, so the follower receives the same snapshot in both. The other members cannot test the range before the purge, because they do not know the watchers of a member that is cut off, and a purge that waited for it would not be available. A [disconnected proxy](idle-watcher-of-proxy-compacted.md) has the same limit.

**Test.** `TestIdleWatcherSurvivesSnapshotAfterPurge` in `internal/watch` is the expected failure.
