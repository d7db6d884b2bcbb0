# An included rollout record was written without its workload

**Found by** [the oracle](../rewind-oracle.md), concurrent-filtered 57001405.

**How it showed.** An undelete had `--skip-conflicts`, and an `--include` for both a StatefulSet and its ControllerRevision. The StatefulSet was a conflict.
The plan wrote the ControllerRevision alone, without an owner. The same happened to the ReplicaSet of a paused Deployment, which then has no Deployment to scale it.

**Cause.** `--include` sets `MayLoseOwners`. Rule 4 admits a rollout record only because its workload is recreated, but that flag kept the record
in the plan when the evaluation refused the workload.

**Wrong guess.** The seed passes at 79402829 and fails from 1281ec9c on, so it looked like a regression. The bug is older: the new unit test fails at 79402829 too.
Since 1281ec9c, an earlier restore in that history no longer recreates a claim without its volume, and the history diverges there.

**Fix.** `classifyRolloutRecord` clears the flag. An included record is now skipped with its workload, like any other.

**The same mistake elsewhere.** Rule 4 also admits a CronJob's interrupted Job and an intermediate owner. These keep the flag if they are included,
because each has a purpose without its controller: to finish its run, or to own a recreated object.

**Tests.** `TestIncludedRolloutRecordIsSkippedWithItsWorkload`, and the seed in `TestFormerlyWrongPlans`. The oracle was not changed.
In 20,160 new histories (560 of each scenario from 61000000, 61001000, 61002000 and 61003000), it found no wrong plan without a twin.
