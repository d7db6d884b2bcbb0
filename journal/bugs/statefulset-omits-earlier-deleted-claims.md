# A StatefulSet returned without the claims that were deleted just before it

Found by an independent model tester (area: operator's tools).

## Symptom

After a Namespace's deletion, `undelete namespace/shop --object-only` and `undelete statefulset/db` gave 4 of 8 StatefulSets an
empty claim, with exit code 0. `kubectl delete pvc,statefulset` without a running Pod had the same effect.

## Cause

Only deletions after the owner's last revision counted as its cascade. Kubernetes deletes a Namespace's types in random order.

## Fix

The cascade of an object whose Namespace or CRD was terminating begins with that deletion (`getCascadeRevision`). That covers all
dependents, and a `--since` or `--revision` inside the deletion. `collectReplicaClaims` also adds the claims of the StatefulSet's
replicas that were deleted during its lifetime, and lists one as skipped if its volume is gone.

## Cost

One history read for each Namespace and CRD with deleted objects, and one for each claim template. A claim outside the StatefulSet's
ordinals that was deleted by hand before it counts as deleted on purpose, also at zero replicas, and must be undeleted by name.

## Test

`TestCascadeBeginsWithDeletionOfNamespace` and `TestUndeleteCoversClaimsDeletedBeforeStatefulSet` in internal/kube.

## What failed

The first version said nothing about a claim that the controller had replaced between the two deletions. The plan now lists it.
Recreating every deleted claim with a matching name was rejected: it revives those of removed replicas and of earlier StatefulSets.
