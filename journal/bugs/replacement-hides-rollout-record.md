# The ReplicaSet of a replacement hid the one to restore

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** An operator deleted a Deployment's replacement and restored the original, as revctl had advised. The collector had not yet deleted the replacement's ReplicaSet of the same name. The plan omitted the stable ReplicaSet, and a stalled rollout completed.

**Cause.** The live ReplicaSet counted as the surviving record, although it is another object.

**Fix.** It is a conflict until it is gone, and [so is its workload](skip-conflicts-omits-rollout-records.md).

**Test.** `TestUncollectedReplicaSetOfReplacementIsConflictOfHeldDeployment` in `internal/kube`.
