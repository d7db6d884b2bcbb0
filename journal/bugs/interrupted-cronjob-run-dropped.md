# An undeleted CronJob dropped the run that its deletion had interrupted

Found by an independent model tester (area: operator's tools).

## Symptom

A daily CronJob was deleted while its Job ran. The undelete skipped the Job as "rebuilt by the CronJob", and nothing rebuilt it.

## Cause

Every object with a controller was skipped. The CronJob returned with its last `lastScheduleTime`, so that run counted as started.

## Fix

`includeInterruptedJobs` recreates a Job with its CronJob if it was unfinished and intact when the deletion of that CronJob, or
of the Namespace, began. It keeps its last status, like any Job. `status.active` lists its new UID, so `concurrencyPolicy`
applies. For a Job that stays skipped, the plan says that the run is not repeated.

## Cost

A few reads for each deleted Job of a recreated CronJob. The conflicts of a Job, such as a quota, now apply to this one.

## Test

cronjob_test.go in internal/kube; `TestUndeleteFromBackupResumesOnlyUnfinishedJobOfCronJob` in internal/revctl.

## What failed

An earlier `lastScheduleTime` would be simpler, but would repeat the Pods that had succeeded. The first version lost the Job's
owner reference after a foreground deletion, because the CronJob kept its UID; it now always gets a new one. It also took the
failure of a terminating Job, which the deletion of its Pods can cause, for the end of the run.

This fix missed [a restore to a revision before the Job's creation](restored-cronjob-drops-later-run.md) and [the undo of a prune](undo-of-prune-drops-cronjob-run.md).
