# Open: a restore recreated a Secret that was revoked after an orphan deletion

**Found by** an independent model tester (rewinds), with random histories of ownership.

**How it showed.** A Database was deleted with `--cascade=orphan`. Its Certificate's Secret was deleted directly, and then the Certificate. A restore to a revision between the Certificate and the Secret recreated the Secret.

**Cause.** The Certificate's step keeps the owners of its source, and only the order of the deletions is checked.

**Attempt.** I stopped following a skipped dependent whose last version has no owner. That omitted the revoked Secret, but also one that a Namespace's deletion had taken, and a rotated one. Losing those silently is worse than a Secret that the plan lists.

**Tests.** `TestRestoreOmitsRevokedSecretOfOrphan` is the expected failure. `TestRestoreCoversSecretOfOrphanThatItsNamespaceDeleted` fails with the attempt.
