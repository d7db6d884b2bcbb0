# An immediate undelete advanced a stalled rollout

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** Right after `kubectl delete deployments --all`, an undelete exited with 0, and the bad ReplicaSet of 4 or 5 of 20 Deployments went from one Pod to three.

**Cause.** Inferred from the history: the ReplicaSets that the garbage collector had not yet deleted got the new UID after their Deployment, one revision each. The controller scaled those that it had seen so far.

**Fix.** A surviving rollout record loses its owner reference in the first batch, which also protects it from the collector. Its workload is then [delayed](stalled-rollout-completed-by-race.md) as with recreated records, and adopts it.

**Cost.** Such an undelete takes 3 s longer, is not atomic, and is refused beside a workload with an overlapping selector.

**Test.** `TestSurvivingReplicaSetLosesItsOwnerBeforeDelay` in `internal/kube`.
