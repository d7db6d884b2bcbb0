# An undelete after the undo of an interrupted one completed a rollout

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** Ctrl-C during the delay, the printed undo, and a second undelete gave every Pod the bad image.

**Cause.** The plan read the last version of each ReplicaSet. The first undelete had written that without an owner, so it belonged to no Deployment.

**Fix.** `readOwnedRecords` goes back to the version that the deleted workload controlled.

**Test.** `TestUndeleteFindsReplicaSetAfterUndoOfInterruptedUndelete` in `internal/kube`.

**What was wrong at first.** The first version required a record that is newer than its workload. A second tester undid a *completed* undelete while the controller manager was stopped, where the workload is the newer one. It also took a ReplicaSet that a user had orphaned for such a record, and skipped it. The test is now that the workload is absent. The steps are also ordered by the part of a UID that a restore keeps: the record refers to the workload's first UID, and was evaluated before it. `TestUndeleteFindsReplicaSetAfterUndoWithoutController` and `TestOrphanedReplicaSetOfReplacedDeploymentIsUndeleted` show both.
