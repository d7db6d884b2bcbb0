# Open: a replacement Secret was restored if its direct owner had been replaced too

Found by an independent model tester of the rewind fixes.

## Symptom

During a Database's foreground deletion, its Certificate and that one's Secret were replaced. `restore` and `undelete` wrote the replacement, with exit code 0.

## Cause

`readOriginalData` considered only the deletion of the direct owner, which was the replacement Certificate.

## Attempt

`readOriginalDescendant` reads the key before the deletion of an indirect owner began, and accepts that version if its owner has the same kind and name.

It was reverted. Its tester deleted the Database with `--cascade=orphan` and then rotated the Secret, and a later restore wrote the revoked value. Requiring another UID
of the direct owner passed that test, but would probably fail for an orphan that is recreated. Reviving a revoked Secret is worse than this bug.

## Test

In internal/kube: `TestRecreatedOwnerGetsOriginalSecretOfReplacedDependent` is the expected failure, and `TestRestoreKeepsRotatedSecretOfOrphanedDependent` shows the regression.
