# A rewind from a backup omitted the data of a replaced dependent

Found by an independent model tester of the rewind fixes.

## Symptom

A Database's Certificate was replaced after the backup, and then got a Secret. The undelete of the Database omitted the Secret, with exit code 0.

## Cause

`collectDataAfterBackup` ignored keys that had a step, and the Certificate's step had only the UID from the backup.

## Fix

It also follows the last deleted object of a skipped key, if that has another UID. That object is not written.

## Test

In internal/kube: `TestRestoreFromBackupCoversDataOfRecreatedDependent`.
