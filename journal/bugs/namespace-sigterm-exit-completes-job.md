# A Pod that exited with 0 on SIGTERM completed the Job of an undeleted Namespace

Found by an independent model tester (area: operator's tools).

## Symptom

A Namespace was deleted while a Job ran, and its Pod exited with 0. The undeleted Job was Complete, and the work never ran again.

## Cause

The Pods are deleted first, so the live Job counted that exit: always with a `podFailurePolicy`, and otherwise if it came within a second. `resumeJob` reverted only failures.

## Fix

`revertInterruptedResults` removes each counted success of a Pod that was unfinished when its deletion began, and the conditions that followed.
A Pod that succeeded before its deletion still counts. `findInterruptedSource` judges the run of a CronJob by the corrected status.

## Cost

A Pod that really finishes in its grace period runs again, as it already did after the deletion of its Job.

## Test

`TestJobDoesNotCountInterruptedPodAsSucceeded`, `TestCronJobResumesJobThatInterruptedPodCompleted` and `TestIndexedJobRepeatsOnlyInterruptedIndexes` in internal/kube.

## What failed

Taking the whole earlier status was rejected, because it repeats Pods that succeeded before their deletion. The phase Succeeded does not show
that the Job counted a success, so the fix looks for the Pod in the Job's later versions.
