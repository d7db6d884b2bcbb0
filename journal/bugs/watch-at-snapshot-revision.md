# A watch that was created on an idle etcd was compacted at the cutover

**Found by** an independent model tester (migration).

**How it showed.** A clientv3 watch without a start revision was created after `Following etcd`, with no write since the snapshot. At the cutover it ended with the compacted error.

**Cause.** clientv3 resumes such a watch at the revision of its creation. That was the snapshot's, whose events the copy did not have.

**Fix.** The load reads the snapshot as of its last revision but one, and the watch on etcd copies the last. It reads the last revision if the other is compacted, or if that revision's events could not be copied, which would otherwise repeat forever. A load that ends at revision 1 no longer raises the base revision, from cluster version 3 on.

**Cost.** None.

**Tests.** `TestWatchCanStartAtRevisionOfSnapshot` in test/migration. `TestInterruptedLoadContinuesFromNewerSnapshot` needs one more write, so that its load keeps two steps.

**What remains.** If etcd was compacted at exactly its current revision, the previous state is gone, and such a watch is still compacted. `TestWatchCanStartAtCompactedRevisionOfSnapshot` is expected to fail.
