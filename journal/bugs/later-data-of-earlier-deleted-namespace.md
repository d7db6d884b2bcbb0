# A cluster-scoped owner got the data of a Namespace that was deleted before it

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

The restore was refused because that Namespace was absent. If its name had been reused, the former Secret was written into the new one.

## Cause

A regression: `readDeletedData` reused `isDeletedWithCronJob`, which accepts any dependent whose own Namespace was terminating.

## Fix

`findDeletionStart` considers only the owner's Namespace. The other caller is correct, because a Job shares the Namespace of its CronJob.

## Test

`TestRestoreOmitsLaterDataOfEarlierDeletedNamespace` in internal/kube.
