# A claim that had been replaced made the undelete of its StatefulSet fail

Found by an independent model tester (area: rewinds).

## Symptom

If the old claim had been terminating since before the history window, it and the StatefulSet were conflicts, although the replica had
a live claim. Otherwise the plan advised deleting that live claim. A regression of 40c9d42.

## Cause

`collectReplicaClaims` read the deleted claim, and `setSource` made it a final conflict, which is never compared with the live object.

## Fix

`adaptReplicaClaim` skips a deleted claim whose name belongs to a live one that is not terminating, and says that the StatefulSet uses
that one. It also covers the final conflicts among the claims that `-n` or a cascade selects.

## Test

`TestReplacedClaimDoesNotBlockUndeleteOfStatefulSet` in internal/kube.

## What failed

Omitting every claim with a live object was rejected: the plan would hide one that the controller replaced between the two deletions.
