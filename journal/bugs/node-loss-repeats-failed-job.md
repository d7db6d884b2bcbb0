# An undelete repeated a parallel Job that failed by the loss of a Node

**Found by** an independent model tester of the rewind fixes.

**How it showed.** A Node's deletion failed a Job, and its TTL deleted it within 5 minutes. An undelete that covered it ran it again.

**Cause.** The Pod garbage collector fails and deletes a Pod at once, so `scanJobPods` missed that this failure was counted later. The controller's deletion of the other Pods then
looked like `kubectl delete all`. An earlier eviction hid that, until [such evictions were ignored](earlier-eviction-keeps-interrupted-job-failed.md).
The eviction of a parallel Pod had the same effect on a Job without an expired TTL.

**Fix.** `isFailedByDisruption` reads the Job and its disrupted Pods just before the first other Pod was deleted. The failure stays if those Pods already exceeded `backoffLimit` or
`maxFailedIndexes`, or matched a `FailJob` rule. Counting `DeletionByPodGC` as an eviction would not cover a Job without a TTL, and would keep the failure of a Job that had retries left
when `kubectl delete all` interrupted it.

**Cost.** For a failed Job with both disrupted and other deleted Pods, one read of the Job and one for each disrupted Pod.

**Test.** In `internal/kube`: `TestParallelJobKeepsOutcomeOfNodeLoss`, `TestParallelJobKeepsOnlyFailureThatDisruptionCaused` and `TestIndexedJobKeepsOutcomeOnlyIfNodeLossExceededMaxFailedIndexes`.
The Job of the first got `backoffLimit: 0`, which its status implied; the API server never leaves that field unset.
