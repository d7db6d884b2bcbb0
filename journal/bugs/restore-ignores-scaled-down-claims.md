# The restore of a deleted StatefulSet ignored the claims that its scale-down was deleting

Found by an independent model tester (area: operator's tools).

## Symptom

A StatefulSet with `whenScaled: Delete` was scaled to 0, deleted, and restored in its Pods' grace period. The plan counted the claims as unchanged,
and they were then deleted.

## Cause

Terminating Pods owned the claims. `listPendingDeletions` does not follow Pods, and `checkCondemnedClaims` ran only for a live StatefulSet.

## Fix

That of [the newer claims](restore-ignores-newer-terminating-claims.md).

## Cost

The same.

## Test

`TestDeletedStatefulSetIsNotRestoredDuringDeletionOfClaim` in internal/kube.
