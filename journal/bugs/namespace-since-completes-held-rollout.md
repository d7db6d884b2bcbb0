# `undelete namespace/shop --since` gave a stuck rollout's image to all replicas

Found by an independent model tester (area: operator's tools).

## Symptom

A Deployment with one bad and three stable Pods returned without its ReplicaSets, and got three bad Pods. So did `undelete -n shop`.

## Cause

Each object was read just before its own deletion. Kubernetes deletes a Namespace's Pods first, so the last status counted no
outdated replica. A status from before the controller had seen a new template was trusted too.

## Fix

`readIntactSources` reads Deployments, StatefulSets and their rollout records before the deletion of the Namespace began, and all
content if the plan includes the Namespace or CRD. A Deployment also gets its ReplicaSets if its generation is not yet observed,
or if it has fewer updated replicas than `spec.replicas`.

## Cost

An undelete discards what was written to those objects while the Namespace was terminating. A Deployment that was deleted while it
lacked Pods is written 3 s after its ReplicaSets, and is a conflict if another Deployment selects them.

## Test

`TestUndeleteReadsWorkloadBeforeDeletionOfNamespace`, `TestOnlyUndeleteOfNamespaceDiscardsUpdatesDuringItsDeletion` and
`TestDeploymentGetsReplicaSetsUnlessStatusShowsCompleteRollout` in internal/kube.

## What failed

Reading every object before the Namespace's deletion was rejected: `undelete secret/db` would lose a rotation during a long
termination. Correcting only the test of the status would still restore what controllers wrote after the Pods had ended.
