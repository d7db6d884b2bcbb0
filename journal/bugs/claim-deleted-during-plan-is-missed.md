# A restore missed a claim whose deletion finished while the plan was made

**Found by** an independent model tester.

**How it showed.** A scale-down or a deleted StatefulSet was restored as a Pod's grace period ended. The exit code was 0, the plan did not list that Pod's claim, and the replica got an empty one.

**Cause.** `collectReplicaClaims` listed the finished deletions, and `checkCondemnedClaims` later scanned the live claims. A claim that disappeared in between was in neither result.

**Fix.** The live claims of the added replicas are recorded before the deletions are listed. One that a later scan lacks is a conflict, and the repeated command recreates it.
That costs one more scan for each claim template of a StatefulSet that gains replicas.

**Test.** `TestClaimDeletedDuringPlanIsRestoredOrConflict` in `internal/kube` deletes the claim before each read of the plan.
