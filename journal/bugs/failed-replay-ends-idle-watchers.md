# A failed replay on a proxy ended the idle watchers of its stream

**Found by** an independent model tester (area: clients) at `b70f9a8`, with a replay at the edge of the window. It suspected the same for a proxy that has no member during a replay. Its script was lost, so the test injects both errors between a real proxy and its member.

**How it showed.** One watcher read history through a proxy. Other watchers of that client, which had missed nothing, ended as compacted.

**Cause.** An error of the read ended the whole stream without the [final progress](idle-watcher-compacted-at-restart.md), so clientv3 resumed the idle watchers at discarded revisions.

**Fix.** Since [an earlier fix](idle-watcher-of-proxy-compacted.md), the compacted error ends only its own watcher. After any other error, on members too, the stream now sends the events that it has taken and then the final progress.

**Not covered.** If a read fails within a large revision, a message or its fragments are incomplete, so no progress can follow. That equals a broken connection.

**Test.** `TestIdleWatcherOfProxySurvivesFailedReplayOfAnother` in `cmd/revstore`.
