# A controller's cache that lagged by over 3 s completed a held rollout

Noted as a lead by the author of [the delay](undelete-completes-held-rollout.md), whose test had to bypass revctl on a loaded machine.

## Symptom

The workload was written after 3 s, whether or not its controller had seen its ControllerRevisions or ReplicaSets.

## Cause

Nothing in the store showed the state of that cache.

## Fix

The garbage collector shares its informers with those controllers. After the delay, revctl creates an object of the records' type with an
absent owner, and writes the workload when the collector has deleted it. If the controller manager's Lease is not renewed for its duration,
revctl deletes the object itself and proceeds, because a manager fills its caches before it acts.

## Cost

Up to 15 s more while the controller manager is stopped, and as long as the collector's backlog otherwise. After 5 minutes, as with a disabled
collector, the command fails before the workload is written, and can be repeated. A manager without leader election has no Lease, and gets only the delay.

## Test

barrier_test.go in internal/kube. `testHeldRollout` in test/kubernetes uses revctl again.

## What failed

A second, absent owner on the records themselves was rejected: the collector only removes such a reference if another owner exists.
