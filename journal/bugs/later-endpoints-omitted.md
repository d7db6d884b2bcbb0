# A Service without a selector was restored without its newer Endpoints

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

After a deletion, or the addition of a selector, a restore to the Service's listed revision left it without addresses.

## Cause

A manifest creates the Endpoints after the Service, and steps without a source were dropped.

## Fix

`addLaterEndpoints` reads them just before the Service first got a selector, or its deletion or that of its Namespace began.

## Cost

Up to five reads for each such Service.

## Test

`TestRestoreCoversEndpointsCreatedAfterRevision` in internal/kube.

## Still open

With `--from-backup`, it reads only the backup. `TestRestoreFromBackupCoversEndpointsCreatedAfterBackup` is the expected failure.
