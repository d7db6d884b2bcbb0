# A restore of two owners omitted a Secret if their dependents had one name

**Found by** a model developer, while fixing [a reused name](reused-dependent-name-omits-secret.md).

**How it showed.** An owner was deleted with a dependent and that one's Secret. A second owner reused the dependent's name and was deleted too. A restore of both, to a revision before the dependents, had only one of the Secrets.

**Cause.** A key has one step, which describes one object, so `readLaterData` searched the dependents of only that object.

**Fix.** If descendants of two recreated owners shared a key, `listDisplacedDependents` gives the other object a temporary step, which is searched and never written.
It is searched last, so it gets only data without a source, and that data must still have been deleted after its owner's deletion began.

**Test.** `TestRestoreCoversDataOfBothDependentsWithOneName` in `internal/kube`, which also covers revoked Secrets.
