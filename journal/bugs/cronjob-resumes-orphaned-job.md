# A restored CronJob resumed a Job that had been orphaned and then deleted

Found by an independent model tester (area: rewinds).

## Symptom

A CronJob was deleted with `--cascade=orphan`, and its Job afterwards. `restore cronjob --revision` started that Job again.

## Cause

`findInterruptedSource` checked the Job's controller only at the restored revision.

## Fix

The CronJob must also control the Job's last version.

## Cost

None.

## Test

`TestRestoredCronJobOmitsJobThatWasOrphanedAndDeleted` in internal/kube.

## What failed

The order of the two deletions does not decide it: the garbage collector also deletes a Job after its CronJob.
