# A cutover lost acknowledged writes when its fence was lifted

**Found by** two independent model testers (migration, remainder).

**How it showed.** A job that disarmed alarms every 100 ms made a cutover lose up to 7 acknowledged puts. On etcd 3.5, one put beyond the quota during the fence lost 7 to 14 acknowledged deletions, and their revisions were acknowledged twice. `cutover` exited with 0 both times.

**Cause.** The CORRUPT alarm was the only thing that stopped writes, and members forwarded until they applied the completion. Anybody can disarm the alarm, and etcd 3.5 replaces its CORRUPT applier when the first NOSPACE alarm is raised, while it still lists both.

**Fix.** The cutover first commits `PHASE_FENCING` in revstore's log, in which members forward no write. A member passes a response of etcd to its client only if the copy has its revision, or if a read barrier *after* the response shows that this phase has not begun: then every later cutover reads etcd after the write. Otherwise it waits, and reports an unknown outcome if the cutover completes below that revision. Grants and revocations have no revision, so the copied lease is compared. Reads and watch events pass the same check. Before and after the completion, `cutover` requires that etcd rejects a write that changes nothing, and that its revision has not moved.

**Cost.** Each forwarded write, and each read or event that is ahead of the copy, waits for one more read barrier, unless [an earlier one covers its revision](forwarded-watches-lag-without-follow.md). The phase and the cutover revision need cluster version 3, and an earlier `revctl` cannot complete a cutover there. A job that keeps disarming alarms makes the cutover fail. If `cutover` is killed in the new phase while the copy is behind, reads fail too until it is repeated or aborted.

**Tests.** In test/migration, `TestWriteThatEtcdAppliesAfterCutoverIsNotAcknowledged`, `TestReadsRevealNoRevisionThatCutoverCanOmit`, `TestCutoverFailsAndLosesNoWriteIfFenceIsDisarmed`, `TestCutoverSucceedsOnlyIfFenceSurvivesNoSpaceAlarm` and `TestRepeatedCutoverReportsRevisionsThatOnlyEtcdHas`. That package now also runs against etcd 3.5 and 3.6. `TestCompletionRequiresFencingPhaseFromClusterVersion3` in internal/mvcc.

**Rejected.** Waiting until every member reports no write in flight: one dead or paused member would block the cutover, and a timeout would bring the loss back. Raising NOSPACE before CORRUPT: it helps only on 3.5, not against a disarm, and fails the puts in flight.

**What remains.** A client that writes directly to an unfenced etcd after the completion loses that write. A repeated `cutover` names its revisions.
