# An undelete during the collection failed after its first batch

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** Ten paused Deployments were undeleted a second after their deletion. Two to six existed afterwards, and the error named a ReplicaSet without a reason.

**Cause.** A Deployment with some collected ReplicaSets was delayed together with the adoptions of the others, which the collector deleted during the delay.

**Fix.** [Survivors are written in the first batch](surviving-replicasets-race-with-deployment.md), so a lost race fails before any write. The error names the collector.

**Test.** `TestSurvivingReplicaSetLosesItsOwnerBeforeDelay` in `internal/kube`.
