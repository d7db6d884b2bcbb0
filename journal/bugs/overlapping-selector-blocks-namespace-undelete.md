# A Namespace with overlapping selectors needs two commands (open)

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** With `app=web` beside a canary of `app=web,track=canary` in mid-rollout, the undelete is a conflict. Nothing is written, and the printed `--exclude` works.

**Cause.** The canary's ReplicaSets have no owner during the delay, so [the other Deployment would adopt them](competing-workloads-adopt-rollout-records.md).

**State.** No fix has been built. A third batch after the adoption would never start while the controller manager is stopped. The second batch could instead write both workloads and the owner references together, but a plan has one step for each key, and `--in-batches` would have to keep them in one batch.

**Test.** `TestRecreatedCompetitorIsConflictOfHeldDeployment` is the expected failure in `internal/kube`.
