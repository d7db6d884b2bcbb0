# A second rewind omitted the Secret whose owner reference the first had removed

**Found by** an independent model tester.

**How it showed.** After an undelete of a custom resource and the printed undo, a second undelete or restore neither wrote nor listed its Secret. A second restore of a Namespace, to a revision before the Secret, omitted it too.

**Cause.** A restore writes data without the reference to a recreated owner, and later plans matched data to owners only by the references of its source and last version.

**Fix.** For ownerless data that a restore created, and that a restore or its Namespace deleted, `readDetachedOwners` takes the owners of the version before that creation, and their ancestors.
A direct deletion does not count, because it may be a revocation. The cost is one history request for each ownerless Secret, ConfigMap, claim or volume outside the target that was deleted in one of those two ways.

**Still open.** The data is omitted if its last owned version has left the window. No retained version then names its owner, so it cannot be told from unrelated data that the same restore recreated.
`TestRepeatedRewindCoversDetachedSecretAfterOwnedVersionExpired` is an expected failure. A [reused name](reused-name-omits-detached-secret.md) is a separate bug.

**Failed attempt.** A prototype reported a conflict for ownerless data whose oldest retained version is a creation by a restore, and that was deleted indirectly after the owner.
It reported the omitted Secret, and equally one that never had an owner, so a plain undelete of a Deployment needed `--exclude`. `TestRepeatedRewindOmitsUnrelatedSecretAfterFirstVersionExpired` shows that.
It also cannot apply once that creation has left the window. A fix must store the former owners in the recreated object.

**Test.** `TestRepeatedRewindCoversDetachedSecret` in `internal/kube`. `TestRepeatedRewindOmitsRevokedOrUnrelatedSecret` covers the data that must stay deleted.
