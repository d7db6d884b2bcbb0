# An undelete after the undo of an interrupted one completed a rollout

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** Ctrl-C during the delay, the printed undo, and a second undelete gave every Pod the bad image.

**Cause.** The plan read the last version of each ReplicaSet. The first undelete had written that without an owner, so it belonged to no Deployment.

**Fix.** `readOwnedRecords` goes back to the version that the deleted workload controlled.

**Test.** `TestUndeleteFindsReplicaSetAfterUndoOfInterruptedUndelete` in `internal/kube`.
