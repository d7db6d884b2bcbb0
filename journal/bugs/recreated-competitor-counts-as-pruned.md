# A competitor that was recreated after its prune went unnoticed

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** A deployment tool recreated a pruned Deployment during the delay. It adopted the restored ReplicaSet, the restored Deployment had no Pods, and revctl exited with 0.

**Cause.** The check before the second batch ignored a competitor whose step is a deletion, also after that step had been written.

**Fix.** A competitor that is live after its prune fails the restore before the workload is written. The first batch cannot be prevented, because the competitor does not exist yet.

**Test.** `TestCompetitorThatIsRecreatedAfterItsPruneFailsRestore` in `internal/kube`.
