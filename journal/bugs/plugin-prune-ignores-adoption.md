# `kubectl rewind` pruned an owner that had adopted an older object since the plan

Found by an independent model tester (area: kubectl rewind).

## Symptom

While the plan awaited its confirmation, an older Secret got a reference to a Deployment that it would prune. The garbage collector deleted the Secret, and the command exited with 0.

## Cause

revctl guards a prune against adoptions in the store. The plugin checked only before the prompt, and the precondition of its DELETE is the owner's own version.

## Fix

The checks of visible and hidden dependents are repeated before the first write, and before a deletion once they are 3 s old. A check before every deletion was rejected unbuilt, because each reads the whole namespace.

## What remains

The API server has no precondition on other objects, so an adoption after the last check is missed. The printed undo [returns that object](undo-omits-collected-dependents.md), unless it has a controller and is no data.

## Test

`TestKubectlRewind/AdoptionAfterPlan` in test/kubernetes.
