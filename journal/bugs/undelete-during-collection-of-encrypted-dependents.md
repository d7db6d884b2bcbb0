# Partly open: an undelete without keys lost encrypted dependents

Found by an independent model tester (area: kubernetes).

## Symptom

An owner was undeleted without `--encryption-config` while the garbage collector deleted its encrypted Secrets. revctl exited
with 0, and the collector deleted the rest.

## Cause

The scan for [pending dependents](undelete-during-deletion.md) omitted what it could not decode.

## Fix

An undecodable live object can refer to an owner only if it was written after that owner's creation. If one exists, the plan is
made twice, 3 s apart, and the owner is a conflict if:

- an undecodable object of its namespace was deleted in between;
- a readable dependent still awaits the collector;
- it is a custom resource without any readable dependent, so that nothing shows the collector's progress.

Still open: a collector that is stopped or over 3 s behind, and an owner to which none of this applies.

## Cost

Such an undelete takes 3 s longer. A custom resource that owned nothing readable needs the keys or `--allow-unchecked`, if its
namespace has a newer encrypted object.

## Test

unreadable_test.go in internal/kube, and `TestUndeleteWithoutKeysRefusesOwnerWhileEncryptedObjectsAreDeleted` in internal/revctl.
`TestUndeleteWithoutKeysRefusesOwnerOfLiveEncryptedObject` there is the expected failure for the rest.

## What failed

The remaining case has the same bytes in the store as a ConfigMap that owned nothing, beside any newer Secret. Refusing it would
refuse most undeletes without keys. Keeping the UID does not help, because the collector caches it as absent when it sees the deletion.
