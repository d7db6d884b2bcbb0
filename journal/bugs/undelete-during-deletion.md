# An undelete during a deletion in progress lost Secrets and claims

Found by an independent model tester (area: kubernetes).

## Symptom

A custom resource with 400 Secrets was undeleted 5 s after its deletion. revctl recreated the 113 Secrets that were gone and
exited with 0, and the garbage collector deleted the other 287. After `kubectl delete -f`, `undelete -n` omitted a claim that
a Pod kept terminating; its volume was released when the Pod stopped.

## Cause

A plan was made from completed deletions only. A deletion request is a put, and a dependent that the collector has not
reached has no change at all.

## Fix

`inspectCollector` reads the live objects that the deleted owners can own, and follows their references. Each that the plan
would recreate once it is gone is a conflict; ReplicaSets and Pods are not, so a Deployment can be undeleted at once.
`collectTerminating` does the same for selected objects whose deletion began after `--since`, and for encrypted claims that
were updated since. Both read one revision that precedes the listing of deletions, so an object that is deleted in between is
in one of the two results.

A Secret that cannot be decrypted, and was deleted after a custom resource, was a skip with exit code 0. It is now a
conflict, because the resource's controller would generate it anew.

## Cost

A plan that recreates an object reads its namespace twice, or all namespaces without the others' Pods if the owners are in several or one
is cluster-scoped. A Namespace or CRD causes the wide scan only if it is known to have had a dependent. An undelete of a set
also lists updates, and reads each changed key. None of this was timed on a large store. The references of live objects that
cannot be decrypted stay unknown.

## Test

`TestUndeleteRefusesOwnerWhoseDataAwaitsCollection`, `TestUndeleteOfSetRefusesTerminatingObject`,
`TestCustomResourceIsNotRecreatedWithoutEncryptedSecret` in internal/kube; `testTerminatingClaim` in test/kubernetes.

## What failed

Removing the pending references in the restore's own write was considered and not built: the collector deletes 20 objects a
second, so the guards would fail while the operator reads the plan. The history cannot replace the scan, because an old
dependent has no version in it.
