# `--prune` deleted encrypted claims, directly or through the garbage collector

Found by an independent model tester (area: kubernetes).

## Symptom

Without the keys, `restore --prune --raw` deleted a claim that a Pod used, despite its finalizer. Pruning a StatefulSet that
had adopted an older, encrypted claim printed a remark, exited with 0, and the collector deleted the claim.

## Cause

A value that could not be decoded passed the checks of finalizers and dependents as if it had none. The checks for unreadable
values ran only for writes.

## Fix

Deleting an undecodable object, or an object that may own an older undecodable one, is a conflict without
`--allow-unchecked`. A restore of bytes by key or prefix refuses to delete an encrypted value too.

## Cost

Without `--encryption-config`, `--prune` is refused whenever an older encrypted object in the namespace was updated after the
pruned one was created. An adoption between the last listing and the write is still missed: no guard can cover a key that is
not known.

## Test

`TestPruneRefusesEncryptedObject` and `TestPruneRefusesOwnerThatMayHaveAdoptedEncryptedObject` in internal/kube. The second
replaces a test that required the remark.
