# The undo of a prune made the garbage collector delete running Pods

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

With the controller manager stopped, `restore --prune` deleted a Deployment and the printed undo recreated it. At the controller
manager's start, its ReplicaSet and Pods were deleted. A regression of the [new UID for owners](undeleted-owner-counts-as-absent.md).

## Cause

`--written-in` limits a plan to the keys that the restore wrote. `listAdoptions` obeyed that limit, but the owner still got a new UID.
`--exclude replicasets`, and `--skip-conflicts` with a dependent that is a conflict, had the same effect.

## Fix

Adoptions ignore `--written-in`. If a dependent that the collector would delete is excluded or a conflict,
`refuseOwnersWithoutAdoption` makes its owner a conflict, and evaluates the other steps again without it.

## Cost

`--skip-conflicts` no longer recreates such an owner. The plan of an undo can have more keys than the restore wrote.

## Test

`TestUndoOfPruneAdoptsSurvivingDependent` and `TestOwnerIsConflictIfSurvivingDependentIsNotAdopted` in internal/kube.

## What failed

Keeping the old UID for an excluded dependent was rejected without a trial: a running collector may have cached it as absent, and
would delete every later dependent too.
