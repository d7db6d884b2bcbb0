# A large deletion delays a proxy's other watchers and default reads

**Found by** an independent model tester (area: scale).

**How it showed.** One request deletes a million objects in a range that a proxy's client watches. An event of another range reaches its watcher after 5 s if the proxy has a copy of the deleted range, and after 45 s if not; on a member it takes 0.07 s. Default reads wait as long. No event is lost.

**Cause.** A proxy has one cursor for all ranges, so it receives the whole revision before any later one. Without a copy, that includes every previous value.

**Fix.** After 4 MiB of one revision, the server replaces the rest by an [omission](../../docs/formats/delta-stream.md#omissions), which names the selected ranges that may have events in it. The feeds tell that without a scan. The proxy drops its copies of those ranges and publishes the revision. Their watchers read it with `ReadEvents` in the background, as those of a member read storage. Other ranges keep their copies. A proxy asks for omissions with a new field, so older servers, older proxies and the Go cache behave as before.

Deltas of a dropped copy must not follow. Restarting the subscription would ensure that, but its new feeds know nothing of the past, so the next omission would name every range. Instead the server treats no key as held until a selection acknowledges the omission.

**Cost.** The copy of the changed range is loaded again, from about 50,000 deleted keys on. A subscription that is already behind the member's feeds loses the copies of all ranges that they do not cover. The Go cache needs every event, so it still waits.

**Tests.** `TestProxyWatcherDoesNotWaitForLargeRevisionOfOtherRange` in `cmd/revstore`, and `TestLargeRevisionCostsOnlyTheCopyOfItsRange` in `internal/mirror`, which has a stale selection in transit.
