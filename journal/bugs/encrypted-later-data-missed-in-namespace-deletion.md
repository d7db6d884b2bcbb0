# A restore of a Namespace missed a custom resource's newer encrypted Secret

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

Without keys, about half of the plans recreated the resource and did not mention its Secret.

## Cause

`readUndecodableData` ignored what was deleted before the owner, and a Namespace deletes its types in random order.

## Fix

It reads at the result of `findDeletionStart`, as `readDeletedData` does.

## Cost

Without keys, every newer encrypted Secret of a deleted Namespace with a custom resource is a conflict.

## Test

`TestEncryptedLaterDataIsConflictInSelection` in internal/kube.
