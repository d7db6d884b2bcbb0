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

That missed a collector that was stopped or over 3 s behind. So before its first write, revctl also creates a Lease with an absent owner,
which enters the collector's queue behind the dependents. It waits for that deletion and 3 s more, and requires that all possible dependents still exist.

A second independent model tester (area: rewinds) broke that in six ways under a real control plane. Three are fixed:

- The deletion of an object with a finalizer is an update. Any change of a possible dependent since the plan now stops the write.
- A StatefulSet's encrypted claim was terminating before the plan. A later encrypted claim or volume now makes each owner but a Deployment a conflict.
- After a failover, the new collector found the barrier in its initial list, ahead of its backlog. There are now two barriers in sequence.

Still open: the collector passes both barriers while a dependent waits for a retry, as after a failed webhook; its informer of the owner's type
reconnects later than that of Leases; it has not yet discovered the dependent's new CRD; or the owner is encrypted too, and copied with `--raw`. The barriers do not show the first three. Refusing every owner beside a
later encrypted object would end them, and also the undelete of a Deployment without further flags in most clusters that encrypt Secrets. The dependent that is lost here was deleted
by the user's own request, and can be undeleted with the keys.

## Cost

Such an undelete takes 6 s longer, plus the collector's backlog, and is refused while the collector is stopped. A custom resource that owned nothing readable needs the keys or `--allow-unchecked`, if its
namespace has a newer encrypted object.

## Test

unreadable_test.go in internal/kube, and `TestUndeleteWithoutKeysRefusesOwnerWhileEncryptedObjectsAreDeleted` in internal/revctl.
`TestUndeleteWithoutKeysRefusesOwnerOfLiveEncryptedObject` there has no collector, and `testEncryptedValue` in test/kubernetes a real one.
`TestUndeleteRefusesOwnerWhoseEncryptedDependentIsCollectedAfterBarriers` is the expected failure.

## What failed

An owner with only encrypted dependents has the same bytes in the store as a ConfigMap that owned nothing, beside any newer Secret. Refusing it would
refuse most undeletes without keys. Keeping the UID does not help, because the collector caches it as absent when it sees the deletion.

We concluded from this that the case had no fix, and overlooked that the collector's progress can be measured instead of the ownership.

An expired leader Lease is no proof of safety: a paused controller manager looks like a dead one, and works on its old cache when it resumes.
A ControllerRevision, as for held rollouts, would be an unsafe barrier: a cluster may have none that shows whether plain text of that type is readable.
