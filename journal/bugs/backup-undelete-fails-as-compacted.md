# A rewind from a backup failed once the start of a Namespace's deletion had expired

Found by an independent model tester of the rewind fixes.

## Symptom

With a custom resource and an encrypted Secret that was newer than the backup, `undelete --from-backup` failed as compacted. Nothing was written.
It was a regression from the search for data that is newer than a backup.

## Cause

`readUndecodableData` read the revision before the Namespace's deletion began, which had left the window. `listRetainedClaims` read the same
revision, and silently omitted the claims.

## Fix

Both then read the object's last version before its deletion.

## Test

In internal/kube: `TestUndeleteFromBackupRefusesEncryptedDataAfterDeletionStartExpired` and `TestUndeleteFromBackupCoversOwnerlessClaimsAfterDeletionStartExpired`.
