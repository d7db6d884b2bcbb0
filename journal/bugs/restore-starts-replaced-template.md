# The restore of a deleted Deployment started Pods of its previous template

Found by an independent model tester (area: rewinds).

## Symptom

A Deployment was restored to the revision of its upgrade to v2. Two Pods of v1 started first, despite the strategy Recreate.

## Cause

[An earlier fix](namespace-since-completes-held-rollout.md) took an unobserved generation for a rollout in progress. Every revision that
changes the spec has one, so the previous ReplicaSet was recreated with all its replicas, 3 s before the Deployment.

## Fix

That condition is reverted in `getRolloutRecordPath`.

## Cost

Such a restore gives the restored template to all replicas at once, and `kubectl rollout undo` has no earlier revision.

## Test

`TestDeploymentGetsReplicaSetsOnlyIfStatusShowsOutdatedReplicas` in internal/kube.

## What failed

The earlier test asserted that the ReplicaSet is recreated, and did not consider which Pods it starts.
