# An undeleted CronJob with concurrencyPolicy Forbid ran two Jobs at once

Found by an independent model tester of the fix in [delete-all-fails-jobs.md](delete-all-fails-jobs.md), which caused it.

## Symptom

An eviction failed one run, and the CronJob was deleted during the next. Its undelete resumed both, with exit code 0.

## Cause

`findInterruptedSource` resumed every Job that a Pod deletion in its last 5 minutes had finished, also if a later run had started.

## Fix

`isSupersededRun` omits a finished Job whose scheduled time precedes the CronJob's last `lastScheduleTime`, if the policy is Forbid or Replace.
With Allow, `kubectl delete all` can fail several concurrent runs, which all resume. The scheduled time is that of the Job's annotation,
because its creation time comes from another clock. [Evictions](expired-job-repeats-after-eviction.md) are also recognized, under every policy.

## Test

`TestFinishedJobResumesOnlyIfConcurrencyPolicyPermits` in internal/kube.
