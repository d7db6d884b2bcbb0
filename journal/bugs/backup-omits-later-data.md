# Partly open: an owner from a backup lacked the data that was created after that backup

Recorded as open by the model developer of [the fix for newer data](restore-omits-later-dependents.md).

## Symptom

Its Secrets, ConfigMaps and claims were neither recreated nor mentioned.

## Cause

`listChanges` compares the backup with the live state, so it omits keys that were created and deleted in between.

## Fix

`collectDataAfterBackup` lists the deletions in the cluster's window and applies `readLaterData`, for `restore` and `undelete`.

A tester also saw a Secret that was newer than the restored revision get a value from after the backup. That was reproduced and kept:
newer data gets its last value, as without a backup.

## Cost

The plan reads the objects in the owners' scope that were deleted in the window. Without keys, newer encrypted data beside a custom resource is a conflict.

## Test

`TestRestoreFromBackupCoversDataCreatedAfterBackup` in internal/kube.

## Still open

Once the deletion has left the window, no version of the data exists, so no fix is possible. `TestRestoreFromBackupCoversExpiredDataCreatedAfterBackup` is the expected failure.
