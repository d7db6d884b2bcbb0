# The undelete of a Deployment in mid-rollout sometimes dropped its good ReplicaSet

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

Of 40 undeleted Deployments with stalled rollouts, one or two sometimes got a second ReplicaSet of the bad template, and lost all good Pods.

## Cause

Inferred from the result: the controller saw the Deployment before its ReplicaSets, which it watches separately, and took the existing
name for a hash collision. Only a [held StatefulSet](undelete-completes-held-rollout.md) was written with a delay.

## Fix

A Deployment whose ReplicaSets are recreated is also written 3 seconds after them.

## Cost

Such a restore takes 3 seconds longer and is not atomic. A longer lag needed [another fix](lagging-cache-completes-held-rollout.md).

## Test

`TestDeploymentInRolloutIsWrittenAfterItsReplicaSets` in internal/kube.

## What failed

It was wrongly assumed that there is no event to wait for. A Deployment whose ReplicaSets still exist was not
delayed, because the garbage collector would delete them meanwhile. That was [a bug too](surviving-replicasets-race-with-deployment.md).
