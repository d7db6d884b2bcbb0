# A restore read each deleted dependent in its own round trip

Found by an independent model tester of the fixes for newer data and Endpoints.

## Symptom

With a round trip of 20 ms, the plan for a deleted Namespace with 300 Deployments and 300 Services took 37 s instead of 9.3 s.

## Cause

A regression: `readLaterData` called `getLive` for each deleted ReplicaSet and EndpointSlice.

## Fix

It reads those keys in batches first. The same plan took 10.7 s in one run.

## Test

`TestRestoreReadsDeletedDependentsInBatches` in internal/kube.
