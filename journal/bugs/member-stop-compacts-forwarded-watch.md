# A graceful stop during a migration ended idle watches as compacted

**Found by** an independent model tester (operator's tools), as a gap in [the final progress response](cutover-compacts-idle-watch.md).

**How it showed.** While `follow` ran, a client compacted and a member got SIGTERM. All its idle watches got the compacted error.

**Cause.** The member omitted the final progress response if the watches were within the copy's window. Before the cutover they resume on etcd, whose compaction is far newer.

**Fix.** Until the cutover, every stream with a watcher ends with etcd's progress response.

**Cost.** Such a stream ends up to 1 s later if etcd sends none.

**Test.** `TestWatchThatResumesOnEtcdEndsWithProgressAtAnyAge` in `internal/api`.
