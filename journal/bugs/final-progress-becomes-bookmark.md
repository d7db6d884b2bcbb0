# kube-apiserver turned the final progress into a bookmark that was not allowed

**Found by** an independent model tester (clients).

**How it showed.** `kubectl get events --watch-only` was idle for half of the window, and the member restarted gracefully. kubectl printed an empty Event of type BOOKMARK. No event was lost or repeated.

**Cause.** The [final progress](idle-watcher-compacted-at-restart.md) also goes to watchers without `progress_notify`. For a resource without a watch cache, kube-apiserver passes it on without checking `allowWatchBookmarks`.

**Wrong guess.** The bug stayed open because a request was thought not to identify kube-apiserver. It does so well enough, since a false match only gets etcd's behaviour.

**Fix.** No final progress goes to a watcher with `prev_kv` and without `progress_notify`, if its key is under `/registry/`, or if it has everything else that kube-apiserver sends: a leading slash, a start revision and `hasleader`. If it is too old, it lists again, as on etcd. During a migration, etcd's progress reaches the whole stream, so one such watcher suppresses it for all.

**Tests.** `TestOnlyKubernetesWatcherWithoutProgressNotifyReceivesNoFinalProgress` and `TestKubernetesWatchThatIsForwardedToEtcdEndsWithoutProgress`.
