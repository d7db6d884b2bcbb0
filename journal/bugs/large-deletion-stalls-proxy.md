# A large deletion delays a proxy's other watchers and default reads (open)

**Found by** an independent model tester (area: scale).

**How it shows.** One request deletes a million objects in a range that a proxy's client watches. An event of another range reaches its watcher after 5 s if the proxy has a copy of the deleted range, and after 45 s if not; on a member it takes 0.07 s. Default reads wait as long. No event is lost.

**Cause.** A proxy has one cursor for all ranges, so it receives the whole revision before any later one. Without a copy, that includes every previous value.

**State.** No fix has been tried. The stream needs a way to announce a revision by its number and key bounds, which a proxy would pass to `Hub.OmitEvent` after dropping its copy of those keys. Both sides must negotiate that.

**Test.** `TestProxyWatcherDoesNotWaitForLargeRevisionOfOtherRange` in `cmd/revstore` is expected to fail.
