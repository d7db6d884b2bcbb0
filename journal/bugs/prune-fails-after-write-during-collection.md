# A prune failed because the collector had been faster

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** `restore --prune` exited with 1 after its first batch and left no Deployment, in two ways: the deleted Deployment owned a newer ConfigMap, or `-l` had omitted the ReplicaSet between a pruned competitor and its ConfigMap.

**Cause.** The collector deleted the ConfigMap during the delay, and its prune took that for a concurrent change.

**Fix.** After the first batch, a prune of an absent object is dropped. [The earlier fix](dependent-of-pruned-competitor-fails-restore.md) had rejected that, but cannot reach every such object.

**Test.** `TestObjectThatIsCollectedBeforeItsDelayedPruneFailsNoRestore` in `internal/kube`.
