# The repetition of an interrupted undelete gave a Deployment another ReplicaSet

Suspected by an independent model tester (area: rewinds), and reproduced with a control plane.

## Symptom

The undelete of a Deployment in mid-rollout was interrupted after it had updated the surviving ReplicaSets, and repeated at once. A proxy
delayed the controller manager's watch of ReplicaSets by 10 s. The controller created a second ReplicaSet for the bad template.

## Cause

The first run had [removed the owner references](surviving-replicasets-race-with-deployment.md). The second found no dependents, and wrote the Deployment without
the delay and the barrier.

## Fix

A paused or mid-rollout Deployment is also delayed if a ReplicaSet without a controller has been written in its namespace since its deletion.
The delay of a StatefulSet already depends only on its own partition.

## Cost

An unrelated ReplicaSet without a controller can cause that delay of at least 3 s, and a second write.

## Test

`TestRepeatedUndeleteDelaysDeploymentOfSurvivingReplicaSet` in internal/kube.

## What failed

Eight earlier runs showed no harm. Neither does a repetition after the watch has caught up.
