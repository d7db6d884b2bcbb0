# The garbage collector's backlog blocked the undelete of a Deployment

**Found by** an independent model tester (Kubernetes). It was a cost of [the barrier](lagging-cache-completes-held-rollout.md).

**How it showed.** While the collector deleted 7,000 unrelated objects, the undelete of a Deployment in mid-rollout wrote its ReplicaSets, and failed after 5 minutes.

**Cause.** The barrier waited in the collector's queue, although the informer had long seen it.

**Fix.** The ReplicaSet controller uses the same informer, so its `observedGeneration` on the barrier also ends the wait.

**Cost that remains.** No controller but the collector writes to a ControllerRevision with an absent owner. A StatefulSet whose partition holds a rollout therefore still waits for the backlog, and after 5 minutes the command asks to be repeated.

**Test.** `TestHeldDeploymentIsWrittenAfterControllerHasObservedBarrier` in `internal/kube`.
