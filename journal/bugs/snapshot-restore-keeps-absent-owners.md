# Open: after a snapshot restore, a running garbage collector regarded restored owners as absent

Suspected by an independent model tester (area: rewinds), and reproduced with a control plane.

## Symptom

Three Deployments were deleted after a backup, which was then restored while kube-controller-manager kept running. Their nine restored dependents survived a minute.
A later Secret, owned by one of them and by a ConfigMap, was deleted with that ConfigMap. The same happens on etcd with `--bump-revision` and
`--mark-compacted`. With a restart of kube-controller-manager, the Secret is kept.

## Cause

The collector caches the UIDs of deleted owners in memory, and a new list does not clear that cache. With leader election, the process exited
12 s after the store had stopped, so this needs `--leader-elect=false` or a shorter outage.

## Why it is not fixed

The store cannot clear that cache. New UIDs, as in an undelete, or another holder in the leader Lease would break the guarantee that a restored cluster has the
backup's content. Without leader election, the Lease also has no effect.

## Test

`TestRunningCollectorKeepsDependentOfOwnerRestoredFromSnapshot` in test/kubernetes is the expected failure.
