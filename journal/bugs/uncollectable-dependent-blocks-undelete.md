# An undelete waited for a deletion that never came

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

A ClusterRole named a Deployment as its owner. `undelete namespace` was refused indefinitely, because "the garbage collector is about to delete it".

## Cause

Every live object that referred to a deleted owner counted as a pending deletion. The collector never deletes a cluster-scoped
object with a namespaced owner, nor an object that has another live owner.

## Fix

`markRetainedDependents` finds both kinds, which are adopted instead. A second owner counts only if it is no descendant of a deleted
owner itself. If the plan also reverts such an object, that write replaces the adoption, and the collector removes the old reference.

## Cost

One read for each other owner of a live descendant.

## Test

`TestUncollectableDependentDoesNotBlockUndelete` and `TestDependentWithLiveOwnerDoesNotBlockUndelete` in internal/kube.

## What failed

The second test first failed because its fixture gave a Secret and a StatefulSet the same UID.
