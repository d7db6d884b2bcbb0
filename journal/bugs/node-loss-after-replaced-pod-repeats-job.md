# A Job that a Node loss failed ran again if it had replaced a deleted Pod

**Found by** an independent model tester.

**How it showed.** A parallel Job with `backoffLimit: 1` and a TTL of 0 replaced a deleted Pod, and a Node loss then failed it. `undelete -n shop --since 5m` ran it again.

**Cause.** `isFailedByDisruption` evaluated the Job before the earliest deletion of an undisrupted Pod, although the Job had continued after that deletion.

**Fix.** It ignores the Pods that the Job replaced, so such a deletion counts toward `backoffLimit`. The Job still resumes if the disruption left it within that limit.

**Test.** `TestParallelJobKeepsOutcomeOfNodeLossAfterReplacedPod` in `internal/kube`.
