# An undo that inherited --object-only recreated no rollout records

Noted as a lead by the author of [an earlier fix](undo-of-prune-omits-rollout-records.md).

## Symptom

After `restore --prune --object-only`, the printed undo planned a paused Deployment without its ReplicaSets.

## Cause

The undo repeats the flag, which turned off the search for deleted dependents.

## Fix

With `--written-in`, the flag no longer does that. The search then adds only rollout records.

## Cost

None.

## Test

`TestUndoOfPruneRecreatesRolloutRecords` in internal/kube.

## What failed

Omitting the flag from the command was rejected, because it also decides what `--raw` does to a Namespace or CRD.
