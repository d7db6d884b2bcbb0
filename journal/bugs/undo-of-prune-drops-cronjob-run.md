# The undo of a pruned CronJob dropped its interrupted run

Left open by [an earlier fix](interrupted-cronjob-run-dropped.md), and reproduced with a control plane.

## Symptom

`restore --prune` deleted a CronJob while its Job ran. The printed undo recreated only the CronJob, which did not repeat the run.

## Cause

The garbage collector had deleted the Job, so `--written-in` did not select it.

## Fix

`collectCascade` lists the Jobs that have a controller regardless of `--written-in`, as it does [rollout records](undo-of-prune-omits-rollout-records.md).
`includeInterruptedJobs` then decides as in an undelete. Other Jobs stay excluded.

## Cost

The plan of such an undo lists the finished Jobs as skipped, and the conflicts of a Job apply to it.

## Test

`TestUndoOfPruneResumesInterruptedJob` in internal/kube.
