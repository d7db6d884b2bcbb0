# A graceful restart ended an idle watcher as compacted

**Found by** an independent model tester (area: watch).

**How it showed.** A clientv3 watcher had no event for longer than the window. Its member was stopped with SIGTERM, and the watcher ended with the compacted error although it had missed nothing.

**Cause.** Only the member knew that the watcher was current. clientv3 resumes after the last response that it received, which had left the window.

**Fix.** Before a member or proxy ends a watch stream, it sends a progress response to each current watcher whose last event precedes the newer half of the retained revisions. Progress for all watchers, at the end or periodically, was rejected: an application that has not asked for progress need not expect a response without events, so it gets one only where an error is near. The first version sent it only if the event had already left the window. An independent model tester (area: second fixes of the API) then lost the watchers whose event left it during the restart.

**Open.** A killed member sends nothing, so such a watcher still needs `progress_notify`, as on etcd. The same holds for a broken connection, and for a purge before the resumption. Later fixes cover [forwarded streams](forwarded-idle-watcher-compacted.md) and [further watchers](final-progress-missed-watchers.md). etcd's protocol leaves two places for a fix, and both break another promise:

- Before the failure, only a response moves the revision at which clientv3 resumes. It passes each one to the application, except a repeated `created`, which does not move that revision. So every idle watcher would get responses without events in normal operation, which etcd never sends unasked, and code that reads `Events[0]` would crash.
- After it, the request is an ordinary creation below the oldest revision, and does not show that it resumes anything. etcd refuses that, and kube-apiserver relies on the refusal. Accepting it for an unchanged range would also need a record of every deleted key, which the erasure must remove.

**Cost.** A client that does not read delays the end of its stream, and so a shutdown, by up to a second.

**Tests.** `TestIdleWatcherReceivesProgressBeforeMemberEndsItsStream` in `internal/api`. `TestIdleWatcherResumesAfterBrokenConnection` is the expected failure.
