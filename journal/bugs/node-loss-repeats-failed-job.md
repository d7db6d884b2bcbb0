# Open: an undelete repeats a parallel Job that failed by the loss of a Node

**Found by** an independent model tester of the rewind fixes.

**How it shows.** A Node's deletion fails a Job, and its TTL deletes it within 5 minutes. An undelete that covers it runs it again.

**Cause.** The Pod garbage collector fails and deletes a Pod at once, so `scanJobPods` misses that this failure was counted later. The controller's deletion of the other Pods then
looks like `kubectl delete all`. An earlier eviction hid that, until [such evictions were ignored](earlier-eviction-keeps-interrupted-job-failed.md).

**State.** No fix was tried. The tester proposes to count `DeletionByPodGC` as an eviction. The rule for deleted Pods stays, because dropping interrupted work is worse than repeating failed work.

**Test.** `TestParallelJobKeepsOutcomeOfNodeLoss` in `internal/kube` is the expected failure.
