# A Service without a selector was restored without its newer Endpoints

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

After a deletion, or the addition of a selector, a restore to the Service's listed revision left it without addresses.

## Cause

A manifest creates the Endpoints after the Service, and steps without a source were dropped.

## Fix

`addLaterEndpoints` reads them just before the Service first got a selector, or its deletion or that of its Namespace began.
With `--from-backup` it read only the backup, so it missed Endpoints that were newer than that. `readEndpointsAfterBackup` then continues in the cluster's window,
also for an undelete, if the Service there is the same object. Endpoints that are in neither are lost like [other expired data](backup-omits-later-data.md).

## Cost

Up to five reads for each such Service, and up to five more if a backup lacks its Endpoints.

## Test

`TestRestoreCoversEndpointsCreatedAfterRevision` and `TestRestoreFromBackupCoversEndpointsCreatedAfterBackup` in internal/kube.
