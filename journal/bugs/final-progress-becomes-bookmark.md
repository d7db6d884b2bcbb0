# kube-apiserver turns the final progress into a bookmark that was not allowed (open)

**Found by** an independent model tester (clients).

**How it shows.** `kubectl get events --watch-only` is idle for half of the window, and the member restarts gracefully. kubectl prints an empty Event of type BOOKMARK. No event is lost or repeated.

**Cause.** The [final progress](idle-watcher-compacted-at-restart.md) also goes to watchers without `progress_notify`. For a resource without a watch cache, kube-apiserver passes it on without checking `allowWatchBookmarks`.

**Why it is open.** In clientv3, a response without events moves the revision of the resumption only if the application then sees it as progress, or as an error. A watch request does not identify kube-apiserver either. So the only alternative is to send no final progress to these watchers. They would end as compacted although they have missed nothing, which is the worse bug. No change was tried.

**Test.** `TestWatcherWithoutProgressNotifyReceivesNoProgress` in `internal/api` is the expected failure.
