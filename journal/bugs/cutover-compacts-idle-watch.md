# A watch that was idle for longer than the window ended as compacted at the cutover

**Found by** an independent model tester (operator's tools).

**How it showed.** Without any fault, a watch without `progress_notify` received an event through revstore while `follow` ran, and was idle for longer than `--history-retention`. After the cutover it received the compacted error.

**Cause.** The cutover ended a forwarded stream without a final progress response, so clientv3 resumed at its last event, which had left the copy's window.

**Fix.** If a watcher of the stream has started before the newer half of the window, then at the cutover the member stops passing on the client's requests, sends etcd a progress request every 100 ms, and ends the stream after the response. It does the same when it stops, or stops serving.

**Cost.** etcd answers no progress request on a stream whose watchers are all canceled, or with one that is behind or starts at a future revision. Such a stream ends after 1 s, as before without progress. The response goes to every watcher of the stream, so a Kubernetes watch without the watch cache gets a `BOOKMARK`, even if it was not idle.

**Test.** `TestWatchThatIsForwardedToEtcdEndsWithProgress` in `internal/api`.

**Failed first.** A progress response on every stream broke four tests whose watches expect only events.

**Rejected.** The member cannot write the response itself, because only etcd knows whether it has sent every event.
