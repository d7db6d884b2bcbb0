# A recreated owner got the Secret that its operator created after the deletion

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

An operator with a stale cache replaced a collected Secret, and that was collected too. `restore` and `undelete` wrote the replacement.

## Cause

Both read the object of the key's last deletion.

## Fix

`readOriginalData` prefers the owned object that the key held when the deletion of its direct owner began. It covers all data resources.

## Cost

Two reads for each owned key that was deleted more than once.

## Test

`TestRecreatedOwnerGetsOriginalOfReplacedSecret` in internal/kube.
