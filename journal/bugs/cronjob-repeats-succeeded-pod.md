# An undeleted CronJob or Job repeated a Pod that had succeeded in its grace period

Found by an independent model tester (area: rewinds).

## Symptom

A CronJob was deleted, and the only Pod of its Job then succeeded. The undelete ran it again. So did that of a plain Job or Pod.

## Cause

Progress was read from the last version before the deletion began. Only the Pod's terminating versions show the success.

## Fix

`addUncountedSuccesses` adds each succeeded Pod that is deleted or terminating, and that the Job has not counted, to
`status.uncountedTerminatedPods` or `status.completedIndexes`. The controller then runs only the remainder. The Job is a conflict while
such a Pod is still running. A Pod without a controller keeps that success too, unless its restart policy is Always.

## Cost

An undelete must wait for the end of the grace period. A Pod that exits with 0 on SIGTERM counts as finished. `--repeat-work`
overrides both. Each unfinished Job needs a listing of its Pods' versions since its deletion, and finds only Pods that are named after it.

## Test

jobresults_test.go in internal/kube.

## What failed

Skipping the Job was rejected: it drops the other Pods of a parallel run. A missing tracking finalizer does not show that a success
was counted, because the controller removes it from a terminating Pod during a Namespace's deletion and counts a failure.
