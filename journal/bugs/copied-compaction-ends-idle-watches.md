# Copied compactions ended idle watches at the cutover

**Found by** an independent model tester (operator's tools).

**How it showed.** With `--history-retention=0` or `--hide-compacted-revisions`, a watch that had had no event since etcd's last compaction got the compacted error at the cutover. The last release kept it.

**Cause.** `follow` had begun to repeat etcd's compactions, so that a copy without a window does not fill its disk. etcd keeps a current watcher across a compaction, but clientv3 resumes it after its last event.

**Fix.** The copy applies a compaction only if it has no window and is out of space. Each session sends one before it copies, at most at the copy's revision and also during a load, because a full store refuses every version.

**Cost.** Without a window, the copy grows until it is full. Idle watches are compacted only then.

**Tests.** `TestIdleWatchSurvivesCompactionOfEtcdAndCutover` and `TestFullCopyWithoutWindowDiscardsWhatEtcdHasCompacted` in test/migration. The second replaces a test that required the immediate compaction.

**Rejected.** A progress notification before the stream ends: clientv3 hands it to programs that never asked for one, and that may expect an event in each response. Delaying compactions by an hour: it still ends a watch that is idle for longer.
