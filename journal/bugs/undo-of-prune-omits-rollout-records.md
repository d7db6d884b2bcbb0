# The undo of a prune completed a held rollout

Found by an independent model tester (area: fixes of Kubernetes rewinds).

## Symptom

A StatefulSet with a held rollout and a paused Deployment were pruned. After the printed undo, the StatefulSet had only its
newest template, and the Deployment no Pods.

## Cause

The garbage collector had deleted the ControllerRevisions and ReplicaSets, so `--written-in` did not select them.

## Fix

`collectCascade` lists these two types regardless of `--written-in`. Other keys stay excluded.

## Cost

The plan of an undo can have more keys than the restore wrote.

## Test

`TestUndoOfPruneRecreatesRolloutRecords` in internal/kube.

## What failed

Lifting the limit for the whole cascade was rejected: the undo would recreate claims that somebody deleted later on purpose.
