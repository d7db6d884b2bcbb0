# A CronJob that was restored to an earlier revision dropped its interrupted run

Left open by [an earlier fix](interrupted-cronjob-run-dropped.md), and reproduced with a control plane.

## Symptom

A CronJob was deleted while its Job ran, and restored to a revision before that Job's creation. The run was neither resumed nor repeated.

## Cause

The CronJob got its last status, in which the run had started, but the Job was read at the restored revision, where it was absent.

## Fix

`readLaterJobs` reads such a Job before its deletion, if the restored CronJob would have started it: that is not suspended, and has the template, schedule and
time zone under which the Job was created. Any other Job results from a change that the restore reverts, such as a bad image, so it stays deleted and the
plan names it. `--repeat-work` omits the Job too, because the CronJob then gets its old status.

## Cost

A few reads for each deleted Job of the CronJob. A restore can write a Job that is newer than the restored revision, also with `--prune`.

## Test

`TestRestoredCronJobResumesJobCreatedAfterRevision` and `TestRestoredCronJobOmitsLaterJob` in internal/kube.

## What failed

The first version also resumed the Job of a reverted template. The Job [had no creation revision](foreground-deletion-revives-earlier-claims.md), so the restored CronJob was compared with itself.

`--from-backup` needed [a further fix](backup-drops-later-cronjob-run.md).
