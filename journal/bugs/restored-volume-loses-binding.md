# A restored volume lost its binding

Found by an independent model tester (area: kubernetes).

## Symptom

A deleted volume that was restored to a revision before its binding returned as Available, and another namespace's claim got
its data. A reserved volume lost the UID in its `claimRef`, and its claim stayed Lost.

## Cause

Irreversible changes were compared only with a live version, and claim UIDs only if both were set.

## Fix

A deleted volume, claim, Node or ServiceCIDR is compared with its last version. A missing UID differs from a set one. An
unbound volume from a backup is a conflict if its later versions have left the window.

## Cost

More conflicts; `undelete` remains possible.

## Test

`TestIrreversibleChangeIsConflictInEachEncoding` in internal/kube.

## What failed

The comparison must not cover every type: deleting an immutable Secret is the documented way to restore it, and a recreated
Pod is scheduled again.
