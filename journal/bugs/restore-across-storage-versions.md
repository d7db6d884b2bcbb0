# A restore across storage versions reverted a status, or made a type unlistable

Found by an independent model tester (area: kubernetes).

## Symptom

After a CRD's storage version had changed, a restore set a live object's status from Paid back to Pending. A restored CRD
stored objects in a version that `status.storedVersions` omitted, so the next upgrade removed that version and every list
failed.

## Cause

`apiVersion` counted as a change, and a status of another version was dropped. A live CRD kept its status, to which the API
server would have added the storage version.

## Fix

`apiVersion` is no longer compared. Without a conversion webhook, the value gets the live object's version, or one that is
listed as stored, and the live status. With a webhook, and for built-in types, a different status or an unlisted version is a
conflict. A restored CRD gets its storage version added to `status.storedVersions`.

## Cost

Those two conflicts.

## Test

`TestLiveStatusSurvivesChangeOfStorageVersion` and `TestRestoreWritesOnlyVersionsThatDefinitionListsAsStored` in
internal/kube.

## What failed

Writing the live status under the old version was rejected: the API server prunes what that version's schema lacks.
