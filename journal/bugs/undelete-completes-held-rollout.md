# An undelete gave a canary image to all replicas

Found by an independent model tester (area: kubernetes).

## Symptom

A StatefulSet whose partition confined a new image to one of three Pods returned with that image in all three. An undeleted
paused Deployment got no Pod.

## Cause

Every object with a controller was skipped as rebuilt, but the earlier template exists only in a ControllerRevision or
ReplicaSet, and a paused Deployment creates no ReplicaSet.

## Fix

The ControllerRevisions of a recreated StatefulSet, and the ReplicaSets of a recreated Deployment that is paused or has
outdated replicas, are written before it without their reference. The controller adopts them by its selector.

## Cost

More keys in such a plan. A StatefulSet with a held rollout is written 3 s after the rest, so that plan is not atomic; the same
command completes it after an interruption. A longer lag needed
[another fix](lagging-cache-completes-held-rollout.md). The records of a StatefulSet that an operator rebuilds are not restored, because its status, which
names the current revision, is not.

## Test

`TestHeldStatefulSetIsWrittenAfterItsControllerRevisions` in internal/kube;
`testHeldRollout` and `testPausedDeployment` in test/kubernetes.

## What failed

Treating ControllerRevisions like Secrets was rejected: `--prune` would delete the current one of a live StatefulSet.

The first fix wrote the records and the StatefulSet atomically, and failed in the second run of its test. The controller watches
the two types separately, and replaces a current revision that its cache lacks.
