# The undo of an interrupted undelete left ReplicaSets without an owner

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** It printed that there is nothing to restore, and the Pods kept running. This was a regression of [removing their references](surviving-replicasets-race-with-deployment.md).

**Cause.** Their earlier version has a controller, so the undo left them to a Deployment that does not exist.

**Fix.** The undo reports a conflict, with both ways on.

**Test.** `TestUndoReportsReplicaSetThatRestoreHasLeftWithoutOwner` in `internal/kube`.
