# A restore omitted newer data whose name another owner had used

Found by an independent model tester of the rewind fixes.

## Symptom

An operator replaced its Secret by one that its Certificate owned. The restore of the deleted custom resource omitted that Secret, with exit code 0.

## Cause

In `readLaterData`, the first owner that reached a key marked it as visited, even if its object had been deleted before that owner.

## Fix

`isDeletedWithOwner` filters the replaced objects first. The search for the same mistake found the reverse order, in which the key's last object
is the rejected one. A replaced object may now take that step.

## Test

In internal/kube: `TestRestoreCoversLaterDataWhoseNameAnotherOwnerUsedEarlier` and `TestRestoreCoversLaterDataWhoseNameAnotherOwnerUsedAfterwards`.
