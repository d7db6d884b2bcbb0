# A survivor that had missed the cutover prevented a rescue

**Found by** an independent model tester (operator's tools), in a run with random faults.

**How it showed.** After a migration, the majority was lost. `snapshot save --without-quorum` failed with the advice to use etcd, which lacks every write since the cutover.

**Cause.** A member refused any backup while its applied state was a migration. A survivor can have the cutover in its unapplied log, and the rescue also asks those that have missed it, to compare their logs.

**Fix.** Members answer a rescue in every phase. If the saved state is a migration, revctl replays the file's log, and fails only if that has no cutover. Removing the handler's refusal, as the tester proposed, was not enough: the stream has a second guard. It would also have confirmed a file that cannot be restored.

**Cost.** That check extracts the file once, and is refused for standard output.

**Tests.** `TestRescueComparesSurvivorThatMissedCutover` and `TestRescueBeforeCutoverFails` in `test/migration`.
