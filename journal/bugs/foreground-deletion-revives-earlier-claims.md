# After a foreground deletion, a StatefulSet got the volumes of an earlier one

Found by the author of [another fix](restore-takes-claim-of-later-statefulset.md), and reproduced with a control plane.

## Symptom

The undelete of a StatefulSet recreated the deleted claims of an earlier one with the same name, and their retained volumes were bound again.

## Cause

The source of an object that was terminating comes from `newVersionEntry`, which left `CreateRevision` at zero. `collectReplicaClaims`
therefore searched the whole window, instead of the StatefulSet's lifetime.

## Fix

`newVersionEntry` sets that field. The checks of encrypted dependents and of shared CSI volume handles read it too, and now treat such an
object like one that was deleted at once.

## Cost

None.

## Test

`TestUndeleteAfterForegroundDeletionOmitsClaimOfEarlierStatefulSet` in internal/kube.
