# A CronJob from a backup dropped an interrupted run that was newer than the backup

Left open by [an earlier fix](restored-cronjob-drops-later-run.md).

## Symptom

`undelete cronjob/billing --from-backup` recreated the CronJob without its interrupted Job.

## Cause

`listChanges` compares the backup with the live state, so it lists no Job that was created and deleted in between.

## Fix

`collectJobsAfterBackup` lists those Jobs in the cluster's window, and passes them to `readLaterJobs`.

## Cost

One more list of deletions if a plan from a backup has a deleted CronJob.

## Test

`TestUndeleteFromBackupResumesJobCreatedAfterBackup` in internal/revctl.
