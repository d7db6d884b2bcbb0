# Under encryption at rest, the undo of a raw restore was refused

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

`restore --raw` recreated a ConfigMap and reverted an encrypted Secret. The printed undo was refused, although nothing had been written since.

## Cause

The Secret was newer than the ConfigMap that the undo prunes, so `findPossibleDependent` suspected an adoption. That version was the
restore's own copy of older bytes.

## Fix

It ignores a version that the restore wrote and the undo reverts, and one that an earlier batch of the same plan wrote.

## Cost

None.

## Test

`TestUndoOfRawRestoreRevertsEncryptedObject` in internal/revctl.

## What failed

Ignoring every version that the restore wrote was rejected: the older bytes can name the recreated owner, so the undo must revert them.
