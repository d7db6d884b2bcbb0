# A CronJob's run was dropped if its TTL deleted it before the CronJob

Seen once by an independent model tester of the Job fixes.

## Symptom

The Pods of a run with `ttlSecondsAfterFinished: 0` and `backoffLimit: 0` were deleted seconds before the CronJob. The undelete did not resume the run, and its exit code was 0.

## Cause

The Pod's deletion fails the Job, and the TTL controller deletes it. `isDeletedWithCronJob` omitted a Job that was deleted before its CronJob, and `collectCascade` does not search there.

## Fix

The history equals that of a run that was stopped on purpose, so the Job and its CronJob are conflicts. `--repeat-work` resumes the run, and `--exclude` drops it.
`isExpiredBeforeCronJob` requires an expired TTL, and that the run ended at most 5 minutes before the CronJob's own deletion. `collectExpiredRuns` finds such a Job outside the target of an undelete.

## Cost

Such an undelete needs a flag, also if the run was stopped on purpose. An undelete makes three more requests for each CronJob,
and reads the history of its Jobs with a TTL that were deleted in the preceding 5 minutes.

## Test

`TestCronJobResumesJobThatTTLDeletedFirst` and `TestCronJobIgnoresOtherJobsWithTTL` in internal/kube.
