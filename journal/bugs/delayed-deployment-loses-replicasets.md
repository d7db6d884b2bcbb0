# Another Deployment adopted restored ReplicaSets during the delay

Found by an independent model tester (area: second fixes of Kubernetes rewinds).

## Symptom

A release replaced a Deployment in mid-rollout by one with the same selector. `restore --prune` wrote the old ReplicaSets, failed 3 s later,
and was a conflict at each repetition.

## Cause

A regression of [the delay](stalled-rollout-completed-by-race.md): the ReplicaSets have no owner during it, and prunes came after it.

## Fix

`findCompetitors` lists the live Deployments that select one of these ReplicaSets. Their prunes are written first. If one is not pruned,
the recreated Deployment is a conflict.

## Cost

That conflict, and one read of the namespace's Deployments.

## Test

`TestDeploymentWithSameSelectorIsPrunedBeforeDelay` in internal/kube.

## What failed

Omitting the delay was rejected without a trial, because the race that completes a stalled rollout would return. The check does not see a
Deployment that is created after the plan was made, or by the same plan. Neither case was run.
