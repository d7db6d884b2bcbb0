# A Job counted twice the orphaned Pods that the same undelete recreated

Found by an independent model tester (area: second fixes of Kubernetes rewinds).

## Symptom

A Job with 3 of 5 completions was deleted with `--cascade=orphan`, and then its Pods. After `undelete -n`, it was Complete with 6 of 5.

## Cause

The plan recreated the Job with its full status, and the finished Pods with its label. `listOrphans` saw only live Pods.

## Fix

`readCountedPods` also examines the deleted, finished Pods of the plan, and skips those that an unfinished Job of the plan has counted.

## Cost

Those Pods are not restored. One more read for each.

## Test

`TestUndeleteSkipsOrphansThatJobHasCounted` in internal/kube.

## What failed

Subtracting them was rejected without a trial: the controller could see the Job before its Pods, and repeat their work. A Pod that a later
command undeletes without its Job is not examined. That case was not run.
