# A purge ends the idle watchers of a proxy that is behind (open)

**Found by** an independent model tester (area: proxy).

**How it shows.** A purge directly follows a large deletion. A proxy's watcher of a range that never changed ends with the compacted error, while the same watcher on a member continues. No event is skipped silently.

**Cause.** A proxy has one cursor for all ranges. If the purge overtakes it, the member ends the whole subscription, and the proxy cannot tell which ranges had events in the gap.

**State.** No fix has been tried. The member knows which ranges of a connected subscription are idle, and could report them with the error. That would not help a watcher of an idle key inside a busy range, nor a proxy that was disconnected: the purge has erased the only record of which keys changed. Comparing a copy with the current state would miss a key that was created and deleted in the gap.

**Test.** `TestIdleWatcherOfProxySurvivesPurgeOfOtherRange` in `cmd/revstore` is expected to fail.
