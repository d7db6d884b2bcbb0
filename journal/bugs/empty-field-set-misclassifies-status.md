# An empty field set was attributed wrongly in a status

**Found by** an independent model tester (fixes of Kubernetes rewinds).

**How it showed.** A manifest with `status: {health: {}}` made the undo of a bad spec a conflict, although only the controller had changed the status. And `diff` and `changes` hid a user's change of a status that is a string.

**Cause.** In `managedFields`, an empty set stands both for a scalar and for an empty map. [The earlier fix](status-of-user-misclassified.md) assumed the map at the first level, and the scalar below it.

**Fix.** A changed field belongs to the manager whose set follows its path furthest.

**Test.** `TestEmptyMapInStatusOfManifestIsNoConflict` and `TestChangeOfScalarStatusIsRoutineOnlyForController` in `internal/kube`.
