# `undelete namespace/shop --since` gave a stuck rollout's image to all replicas

Found by an independent model tester (area: operator's tools).

## Symptom

A Deployment with one bad and three stable Pods returned without its ReplicaSets, and got three bad Pods. So did `undelete -n shop`.

## Cause

Each object was read just before its own deletion. Kubernetes deletes a Namespace's Pods first, so the last status counted no
outdated replica.

## Fix

`readIntactSources` reads Deployments, StatefulSets and their rollout records before the deletion of the Namespace began, and all
content if the plan includes the Namespace or CRD. A version that was written during that deletion, which `restore --revision` can select,
gets its ReplicaSets if it has fewer updated replicas than `spec.replicas`.

## Cost

An undelete discards what was written to those objects while the Namespace was terminating.

## Test

`TestUndeleteReadsWorkloadBeforeDeletionOfNamespace`, `TestOnlyUndeleteOfNamespaceDiscardsUpdatesDuringItsDeletion` and
`TestRestoreToRevisionDuringNamespaceDeletionCoversReplicaSets` in internal/kube.

## What failed

Reading every object before the Namespace's deletion was rejected: `undelete secret/db` would lose a rotation during a long
termination. Correcting only the test of the status would still restore what controllers wrote after the Pods had ended.
The first version took every unobserved generation and every missing Pod for a rollout. That
[started a replaced template](restore-starts-replaced-template.md) and [refused an undelete](missing-pod-blocks-namespace-undelete.md).
