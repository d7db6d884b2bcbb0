# Open: an undeleted CronJob or Job repeated a Pod that had succeeded in its grace period

Found by an independent model tester (area: rewinds).

## Symptom

A CronJob was deleted, and the only Pod of its Job then succeeded. The undelete ran it again. So did that of a plain Job or Pod.

## Cause

Progress was read from the last version before the deletion began. Only the Pod's terminating versions show the success.

## Reverted attempt

`f36fab8` added each succeeded Pod that was deleted or terminating to the Job's `status.uncountedTerminatedPods` or `status.completedIndexes`,
and made the Job a conflict while such a Pod still ran. The next tester found three regressions:

- A container that exits with 0 on SIGTERM has the same status, so the undelete of a Namespace marked interrupted Jobs as complete. With the
  default `podReplacementPolicy`, Kubernetes itself does not count such a Pod, and starts a replacement.
- The listing of the Job's versions failed a confirmed undelete if they left the window meanwhile.
- `--skip-conflicts` wrote the CronJob without its Job, which then could not be resumed.

The history cannot tell the two exits apart, so revctl follows Kubernetes' default. Counting only for `podReplacementPolicy: Failed` would
match Kubernetes there too, and needs repairs for the other two regressions.

## Test

`TestResumedJobOfCronJobCountsPodThatSucceededInGracePeriod` in internal/kube is the expected failure.

## What else failed

Skipping the Job was rejected: it drops the other Pods of a parallel run. A missing tracking finalizer does not show that a success
was counted, because the controller removes it from a terminating Pod during a Namespace's deletion and counts a failure.
