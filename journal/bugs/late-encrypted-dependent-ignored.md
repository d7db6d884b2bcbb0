# Partly open: an undelete without keys ignored a dependent that was created after the deletion

Suspected by an independent model tester (area: rewinds), and reproduced with a control plane.

## Symptom

An encrypted Secret was created with a reference to a deleted owner, as by an operator with a stale cache, while the garbage collector was paused.
The undelete of the owner exited with 0 and did not list the Secret, which the collector then deleted.

## Cause

`listPossibleDependents` omitted every object that was created after the owner's deletion, [to tolerate short-lived Secrets](unrelated-secrets-block-undelete.md).

## Fix

For a custom resource, such objects count. revctl waits for the collector, and writes nothing if one of them has changed.

## Cost

Without keys, the undelete of a custom resource beside such an object takes 3 s longer, needs a running collector, and is refused if that object changes meanwhile.

## Test

`TestUndeleteOfCustomResourceObservesEncryptedObjectCreatedAfterDeletion` in internal/kube.

## Still open

The same happens with a built-in owner. A build that applied the rule to all owners refused the undelete of a Deployment beside short-lived
Secrets in three of three attempts, so we discarded it. Without keys, those cannot be told from a dependent.
`TestUndeleteOfDeploymentObservesEncryptedObjectCreatedAfterDeletion` is the expected failure.
