# A watch that was created on an idle etcd was compacted at the cutover

**Found by** an independent model tester (migration).

**How it showed.** A clientv3 watch without a start revision was created after `Following etcd`, with no write since the snapshot. At the cutover it ended with the compacted error.

**Cause.** clientv3 resumes such a watch at the revision of its creation. That was the snapshot's, whose events the copy did not have.

**Fix.** The load reads the snapshot as of its last revision but one, and the watch on etcd copies the last. It reads the last revision if the other is compacted, or if that revision's events could not be copied, which would otherwise repeat forever. A load that ends at revision 1 no longer raises the base revision, from cluster version 3 on.

**Cost.** None.

**Tests.** `TestWatchCanStartAtRevisionOfSnapshot` in test/migration. `TestInterruptedLoadContinuesFromNewerSnapshot` needs one more write, so that its load keeps two steps.

**Second fix.** If etcd was compacted at exactly its current revision, the previous state is gone, and such a watch was still compacted. But a put needs no predecessor, and etcd sends none there. If that revision has only puts and the store was empty, the load's last step now says so, and from cluster version 4 the base revision stays one below it. `TestWatchCanStartAtCompactedRevisionOfSnapshot` compares the events with etcd's, and `TestLoadKeepsEventsOfCompactRevisionFromClusterVersion4` in internal/mvcc covers the version.

**What remains.** The engine stores a deletion only after a version of its key, and an invented one would be sent as `prev_kv`. After an interrupted or repeated load, the stored predecessors can be outdated. In both cases the watch gets the compacted error instead of wrong events. `TestWatchCanStartAtCompactedDeletionOfSnapshot` is expected to fail.
