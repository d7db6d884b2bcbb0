# Open: a restore recreated an unrelated Secret that had the name of its owner's

**Found by** an independent model tester (rewinds).

**How it showed.** At the restored revision, a Secret had no owner. It was deleted, a Database created its own under that name, and both were deleted. The restore of the Database recreated the first Secret, and did not list the second.

**Cause.** The step has the source of one object, and the owners of the last one with its key.

**Attempt.** I cleared an ownerless source whose key a later, owned object had taken. The test then passed, as did the package's others. But an original that a user supplied has the same history if a controller replaces it after its deletion, and so has one that a restore detached. The plan would then write the replacement instead of the password that was in use at the chosen revision. That is worse, so I dropped it.

**Test.** `TestRestoreOmitsUnrelatedSecretWhoseNameItsOwnerReused` is the expected failure.
