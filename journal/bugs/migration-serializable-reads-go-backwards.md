# During a migration, the serializable reads of one member went backwards

**Found by** an independent model tester (operator's tools).

**How it showed.** While `follow` ran, one follower of etcd was cut off from its peers. Sequential serializable reads of one revstore member returned revisions 5, 5, 3, 5, 5, 3.

**Cause.** Each forwarded call goes to the next member of etcd, and bypassed the check that keeps forwarded reads in order.

**Fix.** A serializable `Range` or `Txn` whose answer is older than a revision that the member has returned is repeated, which sends it to the next member of etcd. After 8 such answers it becomes a default read. Every `RangeStream` is a default read.

**Cost.** An outdated answer is transferred and discarded. A serializable `RangeStream` needs a member of etcd that has a leader.

**Tests.** `TestSerializableReadsDoNotGoBackAcrossMembersOfEtcd` and `TestSerializableReadWaitsForOnlyMemberOfEtcd` in `internal/api`.

**Failed first.** Sending every read as a default read made each third one wait for the cut-off member until its deadline.

**Same mistake.** A second tester saw in the code that a member which [reopens its data](serializable-reads-go-backwards-after-repair.md) forgets etcd's highest revision too. Its first read is now a default read (`TestFirstSerializableReadOfReopenedMemberWaitsForEtcd`). That case was not run on real processes.
