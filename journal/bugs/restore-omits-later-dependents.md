# Partly open: a restored owner lacked the data that was created after the restored revision

Found by an independent model tester (area: operator's tools).

## Symptom

A deleted custom resource was restored to its listed revision. Its Secret and claims, which had been deleted with it, were neither restored nor mentioned.

## Cause

Dependents were read at the restored revision, which precedes everything that an operator creates.

## Fix

`readLaterData` reads the newer Secrets, ConfigMaps and claims of an absent owner before their deletion, if that began after the owner's. One that
is still being deleted is a conflict, and so is an encrypted one after a custom resource. `--prune` omits them. A conflict for all of them
was rejected: a restore keeps newer objects, so it would have kept these without the deletion.

## Cost

One more read of each deleted object, and a few for each newer dependent. A restore can write objects that are newer than the restored revision,
and is refused while the garbage collector deletes them.

## Test

`TestRestoreCoversDataCreatedAfterRevision`, `TestRestoreCoversLaterDataWhoseNameWasReused` and
`TestRestoreOfCustomResourceRefusesEncryptedDataCreatedAfterRevision` in internal/kube.

## What failed

The first version read only the owners in the last version of each key. It still omitted an encrypted Secret, and one whose name a later,
also deleted Secret had used.

## Still open

See [data that is newer than a backup](backup-omits-later-data.md) and [encrypted data of a built-in owner](builtin-owner-omits-encrypted-later-data.md).
