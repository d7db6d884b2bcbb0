# An undelete repeated a Pod that had succeeded just before its Job was deleted

Found by an independent model tester (area: operator's tools).

## Symptom

A script deleted a Job as soon as its Pod had succeeded. `undelete -n --since` ran the work again.

## Cause

The controller counts a Pod about a second after its end, and the recreated Job had only its last status.

## Fix

`addUncountedSuccesses` records each deleted or terminating Pod that succeeded before its own deletion began, and that had the tracking
finalizer when the Job was deleted. Surviving Pods are left to the controller. A work queue (`parallelism` above 1 without `completions`)
is not corrected, because one success would keep its interrupted Pods from starting again.

## Cost

The listing of Pod versions that [the fix for kubectl delete all](delete-all-fails-jobs.md) needs too.

## Test

`TestJobCountsPodThatSucceededBeforeItsDeletion` in internal/kube.

## What failed

[An earlier attempt](cronjob-repeats-succeeded-pod.md) also counted terminating Pods, added a conflict and read the history again in `Apply`. This fix does none of those.
