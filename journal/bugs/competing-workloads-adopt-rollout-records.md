# Other workloads adopted the records of a held rollout

**Found by** an independent model tester (Kubernetes), in three variants.

**How it showed.** An undelete exited with 0, and a paused Deployment had no Pods, or a partitioned StatefulSet gave its untested image to all replicas. In each case, another workload had an overlapping selector.

**Cause.** The records have no owner for at least 3 s before their workload is written. The search for competitors covered only Deployments that were live when the plan was made. It missed those that the plan recreates, those created during the prompt, and all competitors for ControllerRevisions.

**Fix.** The search includes planned workloads, StatefulSets and DaemonSets. It is repeated before the first write and before the delayed one. Delaying a planned competitor too was rejected: both controllers would then race for the records.

**Cost.** A namespace with such selectors and a held rollout takes two commands. A competitor that is created during the delay makes the command fail after its first write.

**Tests.** Three in `internal/kube/competitor_test.go`.
