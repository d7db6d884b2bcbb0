# A graceful restart ended an idle watcher as compacted

**Found by** an independent model tester (area: watch).

**How it showed.** A clientv3 watcher had no event for longer than the window. Its member was stopped with SIGTERM, and the watcher ended with the compacted error although it had missed nothing.

**Cause.** Only the member knew that the watcher was current. clientv3 resumes after the last response that it received, which had left the window.

**Fix.** Before a member or proxy ends a watch stream, it sends a progress response to each current watcher whose last event precedes the newer half of the retained revisions. Progress for all watchers, at the end or periodically, was rejected: an application that has not asked for progress need not expect a response without events, so it gets one only where an error is near. The first version sent it only if the event had already left the window. An independent model tester (area: second fixes of the API) then lost the watchers whose event left it during the restart.

A killed member sends nothing, so such a watcher still needs `progress_notify`. The same holds if the member that stops only forwards the stream.

**Cost.** A client that does not read delays the end of its stream, and so a shutdown, by up to a second.

**Test.** `TestIdleWatcherReceivesProgressBeforeMemberEndsItsStream` in `internal/api`.
