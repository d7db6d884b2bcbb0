# After kubectl delete all, an undelete returned running Jobs as failed

Found by an independent model tester (area: operator's tools).

## Symptom

After `kubectl delete all --all`, a Job with `backoffLimit: 0` or with 8 Pods returned as Failed, and a CronJob's run was dropped. The exit code was 0.

## Cause

kubectl deletes Pods first and Jobs last, and the Job controller counts each Pod as failed. Failures were discounted only while the Namespace was terminating.

## Fix

`scanJobPods` also starts the interruption at the first deletion of an unfinished Pod in the 5 minutes before the Job's own. It ignores the deletions with
which the controller ends a failing Job: those before a Pod's own failure was counted, and those for a deadline or container restarts.
`subtractOrphans` now reads the corrected status, so a resumed Job does not count an orphan twice.

## Cost

An eviction in those 5 minutes is discounted too. Each recreated Job needs a listing of its Pods' versions, unless it had finished earlier.

## Test

`TestJobResumesIfItsPodsWereDeletedFirst`, `TestCronJobResumesJobWhosePodsWereDeletedFirst` and `TestResumedJobDoesNotCountOrphanedPodTwice` in internal/kube.

## What failed

Discounting every Pod deletion after `--since` was rejected: the controller deletes Pods before it records a real failure, so failed Jobs would run again.

## Still open

Nothing records that two deletions belong to one command, so a Pod that was deleted more than 5 minutes before its Job still counts
(`TestJobResumesAfterDeletionLongerThanPodDeletionWindow`, an expected failure). Without that bound, a Job that was stopped on purpose long ago would run again.
