# A restore omitted the Secret of a dependent whose name had been used before

**Found by** an independent model tester, as a regression of [the fix for a dependent that is deleted first](child-deleted-first-omits-secret.md).

**How it showed.** A Database's Certificate was deleted, and a new one with that name, under another direct owner, got a Secret. After the Database's deletion, a restore of its first revision neither wrote nor listed that Secret.

**Cause.** `readLaterData` accepted every replaced object that is not data, however old. Its UID overwrote that of the last object with the key, whose dependents were then not searched.

**Fix.** Such an object counts only if its key was reused after the owner's deletion began. Accepting every key that was absent at that moment would still lose the Secret if the second Certificate is deleted just before the Database.

A plan that recreates both owners needed [another fix](two-owners-of-one-dependent-name-omit-secret.md).

**Test.** `TestRestoreCoversDataOfDependentWhoseNameWasUsedEarlier` and `TestRestoreCoversDataOfDependentWhoseNameAnotherOwnerUsed` in `internal/kube`.
