# A prune missed an adoption just before its write

Found by an independent model tester (area: kubernetes).

## Symptom

An older object was adopted between the last check of `--prune` and its write. revctl exited with 0, and the garbage collector
deleted that object with its new owner.

## Cause

A guard covered one known key, and any key of the namespace can be adopted.

## Fix

A restore can have a `range_guard`, which the proposer checks up to its own revision, and Apply for the rest. revctl guards the whole prefix
against an update that adds the UID of a pruned object, or of a descendant other than a Pod, to a value. The next attempt then reports the
conflict. The server cannot search encrypted values, so each resource in scope is also guarded against any update that writes an encrypted value.
The resources are listed for each attempt: a second tester lost the first object of a type, created while the plan awaited confirmation
(`TestPruneGuardsTypeWhoseFirstObjectFollowsThePlan`).

## Cost

Cluster version 4; below it, Apply ignores the guard. Apply reads the values that were written under the prefix since the proposer's plan.
A prune can be refused during a fast rollout of encrypted Pods; `--allow-unchecked` omits the second guard.

## Test

`TestRangeGuardIsCheckedByPlanAndFromClusterVersion4ByApply` in internal/mvcc, and `TestPruneRefusesAdoptionJustBeforeWrite` in internal/revctl.
There too: `TestPruneRefusesAdoptionOfEncryptedDeploymentJustBeforeWrite` and `TestPruneIsRefusedOnlyByContinuousEncryptedUpdatesInItsScope`.

## What failed

A guard against any update of a range would fail with every status update, and so refuse a prune during the rollout that it should undo.
For that reason the first fix guarded only encrypted Secrets, ConfigMaps, claims and volumes, and left the loss open for other types. It also took
a type's first value as proof of whether the type is encrypted, which is wrong until the old values have been rewritten after encryption is enabled.
A guard for each key that could be adopted would exceed 20,000 keys for a cluster-scoped owner.
