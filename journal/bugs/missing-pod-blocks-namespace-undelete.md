# One missing Pod of a canary made a Namespace's undelete fail

Found by an independent model tester (area: rewinds).

## Symptom

A quota denied a canary Deployment one Pod. The undelete was refused, because the main Deployment would adopt its ReplicaSets.

## Cause

[An earlier fix](namespace-since-completes-held-rollout.md) took fewer updated replicas than `spec.replicas` for a rollout in progress,
although the canary had only one template.

## Fix

That condition now applies only to a version that was written during the deletion of its Namespace.

## Cost

A `restore` to such a version can still be refused in this way. An earlier revision avoids that.

## Test

`TestDeploymentWithMissingPodIsNoConflictBesideOverlappingSelector` in internal/kube.

## What failed

A full revert was rejected: the status of such a version counts no Pods, so its restore would complete a stuck rollout.
