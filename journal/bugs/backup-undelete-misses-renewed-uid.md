# An undelete from a backup lost the Pods of an owner whose UID had been renewed

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

A Deployment was undeleted once after a backup, and deleted again while the controller manager was down. After
`undelete --from-backup`, the garbage collector deleted its surviving ReplicaSet and Pods.

## Cause

`readLastOwners` searched the cluster for exactly the backup's UID, so it did not learn the UID that the dependents named.

## Fix

It compares with `isSameObject`. If the owner's later versions have expired, the UID is taken from a live dependent's reference.

## Cost

None.

## Test

`TestUndeleteFromBackupAdoptsDependentOfRenewedUID` in internal/revctl.

## What failed

The comparison alone does not cover a deletion that has left the window, which is the usual reason to use a backup.
