# --skip-conflicts recreated a Deployment without its stable ReplicaSet

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** That ReplicaSet was a conflict beside an encrypted Secret. The Deployment was written, and 250 Pods got the bad image.

**Cause.** Only a StatefulSet's claims passed their conflict on to the workload.

**Fix.** A workload with a held rollout is a conflict if one of its records is.

**Test.** `TestTerminatingReplicaSetIsConflictOfHeldDeployment` in `internal/kube`.
