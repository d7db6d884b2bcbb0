# The dependent of a pruned competitor failed the restore

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** `restore --prune` stopped after its first batch, with no Deployment left, if the pruned one owned a ConfigMap.

**Cause.** The competitor was pruned in the first batch and its ConfigMap in the second. The garbage collector deleted that in between, which counted as a concurrent change.

**Fix.** The descendants of a competitor are pruned with it. That keeps them in the printed undo, which [accepting their disappearance](prune-fails-after-write-during-collection.md) does not.

**Test.** `TestDependentOfCompetitorIsPrunedWithIt` in `internal/kube`.
