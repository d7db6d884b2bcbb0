# Open: an atomic restore is refused during the rollout that it should undo

Found by an independent model tester (area: kubernetes).

## Symptom

With 3,000 Deployments in a bad rollout and a controller manager at 200 qps, `restore deployments` was refused after 30
attempts. Nothing is written or lost, and `--in-batches` completes it.

## Cause

Each write is guarded by its key's modification revision. An attempt takes 0.1 s or more, and the controller updates a status
much more often.

## Fix

None. Use `--in-batches`, or stop the controller manager for the restore.

## Test

`TestAtomicRestoreSucceedsDuringContinuousStatusUpdates` in internal/revctl, which is marked as an expected failure.

## What failed

Ten times as many attempts: all 300 failed, in one run on a busy host. The controller's rate limiter spaces its writes
evenly, so no gap is long enough.

Shorter attempts, which read only the keys that had changed since the previous one: all 30 failed, in one run at a load average above 100.
After the first, each took 45 to 120 ms, of which the refused call alone took 16 ms or more, and 2 to 10 Deployments changed during each. Every one of those had
changed its annotations, as a rollout does, so a guard that ignores only the status would have failed too.

The rest was reasoned, not built. Merging the status on the proposing member still leaves the time from its read to the
commit. A guard that ignores the status would overwrite the newer one. What remains is to merge in the state machine, which
must then interpret Kubernetes' values and cannot for encrypted ones, or to have the leader hold other writes to the plan's
keys. Both add a mechanism to the write path for a failure that loses nothing.
