# The undo of a prune omitted the dependents that the garbage collector had deleted first

Found by an independent model tester (area: kubectl rewind).

## Symptom

`kubectl rewind restore --prune` deleted a Deployment with ten Secrets. Its printed undo exited with 0, and returned at most one of them.

## Cause

The plugin deletes one object at a time, the owner first, so the garbage collector precedes it. The undo covers only the revisions that the command wrote. From the code, `--in-batches` has the same gap.

## Fix

An undo that recreates a pruned object also covers its cascaded children that no controller rebuilds.

Recording the garbage collector's revisions was rejected unbuilt, because an interrupted command cannot. Deleting dependents first was too, because they would then count as deleted directly.

## Cost

"Applied" still counts only the command's own writes.

## Test

`TestUndoRecreatesDependentThatWasCollectedBeforeItsPrune` in internal/kube.
