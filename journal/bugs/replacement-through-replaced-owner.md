# A replacement Secret was restored if its direct owner had been replaced too

Found by an independent model tester of the rewind fixes.

## Symptom

During a Database's foreground deletion, its Certificate and that one's Secret were replaced. `restore` and `undelete` wrote the replacement, with exit code 0.

## Cause

`readOriginalData` considered only the deletion of the direct owner, which was the replacement Certificate.

## Fix

`readOriginalDescendant` reads the key before the deletion of an indirect owner began, and accepts that version if its owner has the same kind and name.

## Test

In internal/kube: `TestRecreatedOwnerGetsOriginalSecretOfReplacedDependent`.
