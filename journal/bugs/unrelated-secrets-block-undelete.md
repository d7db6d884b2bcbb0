# Short-lived Secrets blocked every undelete in their namespace

**Found by** an independent model tester (Kubernetes). It was a regression of [the check of encrypted dependents](undelete-during-collection-of-encrypted-dependents.md).

**How it showed.** Without `--encryption-config`, the undelete of a Deployment was a conflict for as long as something created and deleted encrypted Secrets beside it.

**Cause.** Any deletion of an undecodable object during the pause of 3 s counted as the garbage collector's work on that owner.

**Fix.** Only an object that existed when the owner was deleted counts. A second tester saw three conflicts in three plans before the fix, and none after it.

**Test.** `TestUndeleteObservesOnlyEncryptedObjectsThatPrecedeTheDeletion` in `internal/kube`.
