# A CronJob's run was dropped if the garbage collector deleted its Job after the plan

Found by an independent model tester (area: operator's tools).

## Symptom

"Apply 2 changes?" ended with "Applied 1 change" and exit code 0. Another undelete had nothing to do.

## Cause

`listAdoptions` made the Job's adoption optional, as for a dependent that its controller rebuilds.

## Fix

The adoption of a CronJob's unfinished Job is required, so its deletion stops the restore, and the next plan resumes it.
`refuseCronJobWithoutRun` covers a deletion while the plan is made; no test shows that case.

## Cost

The command must then be repeated.

## Test

`TestOnlyUnfinishedJobDeletedAfterPlanStopsUndeleteOfCronJob` in internal/kube.
