# The printed undo destroyed what others had written

Found by an independent model tester (area: kubernetes).

## Symptom

The undo of `undelete -n shop` reverted another ConfigMap and deleted a newer Secret. That of `undelete namespace/blog` was
`kubectl delete`, which deleted a newer Secret without a question.

## Cause

Without a filter, the undo restored the whole target instead of the written keys.

## Fix

Every undo has `--written-in`. A key that somebody has changed since the restore wrote it is a conflict. `kubectl delete` is
no longer printed: the undo lists a Namespace, a CRD or an object with finalizers, and leaves it. The undo of `--raw` keeps
its target and copies bytes again, because the rules would skip keys that it has to revert.

## Cost

An undeleted Namespace or claim stays after the undo. The undo of plain keys is planned by revctl, which reads their values.

## Test

`TestUndoKeepsLaterWritesOfOthers`, `TestUndoOfRawRestoreCopiesBytes` and `TestUndoLeavesFinalizationToKubectl` in
internal/revctl.

## What failed

`--written-in` alone is not exact: it reverts a later edit of a written key. It also sent leased keys through a planner that
skipped them, which had to be fixed first.
