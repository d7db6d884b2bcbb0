# An undelete repeated a Job that an eviction had finished and its TTL had deleted

Found by an independent model tester of the fix in [delete-all-fails-jobs.md](delete-all-fails-jobs.md), which caused it.

## Symptom

An eviction failed or completed a Job, and a TTL of 5 seconds deleted it. `undelete -n NS --since`, run for a ConfigMap, started it again with exit code 0.

## Cause

`scanJobPods` attributed every Pod deletion in the 5 minutes before a Job's deletion to `kubectl delete all`.

## Fix

An evicted Pod has the condition `DisruptionTarget`. `isFinishedByEviction` keeps a Job's outcome if all its interrupted Pods have it,
or if one has it and the Job's TTL had expired at its deletion.

## Cost

One more request for each Job with an interrupted Pod.

## Test

`TestJobKeepsOutcomeOfEviction` in internal/kube.

## Still open

`kubectl delete pod` and a short TTL leave the same history as `kubectl delete all`, so that Job runs again
(`TestExpiredJobKeepsOutcomeOfUnrelatedPodDeletion`, an expected failure). Keeping the outcome of every expired Job would instead drop
the Jobs with a short TTL that `kubectl delete all` has failed.
