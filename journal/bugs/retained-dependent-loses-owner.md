# A dependent with a second owner lost its restored owner

Found by an independent model tester (area: second fixes of Kubernetes rewinds).

## Symptom

One of two owners of a ConfigMap was deleted, and the ConfigMap was edited. A restore of both left the old UID in the reference. The
garbage collector removed it, and later deleted the ConfigMap with the second owner.

## Cause

A regression of [the exemption for retained dependents](uncollectable-dependent-blocks-undelete.md): a key has one step, so
`listAdoptions` omitted the adoption in favour of the update.

## Fix

`adoptRetainedDependent` puts the new UID into the value of that update, which is written in one batch with the owner. If the restore
leaves the dependent unchanged, only the reference is updated.

## Cost

One more decoding of each such dependent.

## Test

`TestRestoredDependentWithLiveOwnerGetsNewUID` in internal/kube.

## What failed

The earlier test of this case checked the data of the dependent, but not its references.
