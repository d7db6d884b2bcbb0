# The restore of a scaled-down StatefulSet got empty claims

Suspected by an independent model tester (area: operator's tools), and reproduced with a control plane.

## Symptom

After a scale-down with `whenScaled: Delete`, `restore statefulset/db` planned one update. The controller created an empty claim
for the added replica, and its retained volume stayed Released.

## Cause

A plan looked for the claims of deleted StatefulSets only.

## Fix

`collectReplicaClaims` recreates the deleted claims of the ordinals that an update adds. The StatefulSet is a conflict while one of
them is being deleted or is a conflict. A claim whose volume is gone is listed as skipped, because it would keep its Pod from starting.

## Cost

A restore during such a scale-down is refused while a Pod or claim is terminating. `--exclude` and `--object-only` omit the claims.

## Test

`TestRestoreOfScaleDownCoversClaims` and `TestStatefulSetIsNotScaledUpWithoutItsClaim` in internal/kube.

## What failed

The first version missed a claim that the scale-down deleted between the plan and its confirmation. That now stops the restore.
