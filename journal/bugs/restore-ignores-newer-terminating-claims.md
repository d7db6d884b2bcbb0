# The restore of a deleted StatefulSet ignored its newer, terminating claims

Found by an independent model tester (area: operator's tools).

## Symptom

A StatefulSet with `whenDeleted: Delete` was restored to its listed revision in its Pods' grace period. revctl exited with 0, the claims were
then deleted, and the replicas got empty ones.

## Cause

`listPendingDeletions` omits objects that are newer than the revision, and `checkCondemnedClaims` ran only for a live StatefulSet.

## Fix

`checkCondemnedClaims` also runs for an absent one. With a control plane, its advice (Retain, then repeat) bound both claims to their old volumes.

## Cost

One scan for each claim template. The restore is refused until the claims are gone.

## Test

`TestDeletedStatefulSetIsNotRestoredDuringDeletionOfClaim` in internal/kube.
