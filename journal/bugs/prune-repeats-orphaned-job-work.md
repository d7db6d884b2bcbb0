# restore --prune made an orphan-deleted Job repeat its finished work

Found by an independent model tester (area: second fixes of Kubernetes rewinds).

## Symptom

A Job with 3 of 5 completions was deleted with `--cascade=orphan`. After `restore --prune` to a revision before most of its Pods, it counted 1.

## Cause

A regression of [the subtraction of orphans](orphaned-job-counts-pods-twice.md): the plan subtracted the Pods that the controller would count
again, and also pruned them.

## Fix

`evaluateRemoval` skips a Pod that the plan has subtracted from a recreated Job.

## Cost

Those Pods remain despite `--prune`. The plan says why.

## Test

`TestPruneKeepsOrphansThatJobCountsAgain` in internal/kube.

## What failed

Omitting the subtraction for pruned Pods was rejected without a trial. The prune is decided after the Job, can become a conflict, and
can be in a later batch, before which the controller would count the Pod.
