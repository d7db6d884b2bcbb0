# Open: a CronJob's run is dropped if its TTL deletes it before the CronJob

Seen once by an independent model tester of the Job fixes.

## Symptom

The Pods of a run with `ttlSecondsAfterFinished: 0` and `backoffLimit: 0` are deleted seconds before the CronJob. The undelete does not resume the run.

## Cause

The Pod's deletion fails the Job, and the TTL controller deletes it. `isDeletedWithCronJob` omits a Job that was deleted before its CronJob.

## Still open

Not fixed. `collectCascade` does not search before the CronJob's deletion, and the history equals that of a run that was stopped on purpose.
`kubectl create job --from` starts another run.

## Test

`TestCronJobResumesJobThatTTLDeletedFirst` in internal/kube, an expected failure.
