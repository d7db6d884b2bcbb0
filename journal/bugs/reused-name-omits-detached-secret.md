# A second restore omitted a detached Secret whose name had been reused

**Found by** a model developer, while fixing [the second rewind](second-rewind-omits-detached-secret.md).

**How it showed.** An undo deleted an owner and the Secret that a restore had recreated without its reference. Another Secret with that name was created and deleted. A second restore of the owner omitted its Secret.

**Cause.** Former owners were read only for the last object of a key.

**Fix.** `readReplacedDetachedData` reads them for the earlier ownerless objects too, after every other rule, and only if the key still has no source.
Only an object's last deletion counts, so a Secret that was undeleted by name and then revoked stays deleted.

**Still open.** An undelete omits that Secret, because its step already has the last object of the key as its source. Replacing that source was not tried: an undelete of a set would then no longer recreate that object.
`TestRepeatedUndeleteCoversDetachedSecretWhoseNameWasReused` is an expected failure.

**Test.** `TestRepeatedRewindCoversDetachedSecretWhoseNameWasReused` and `TestRepeatedRewindOmitsRevokedSecretWhoseNameWasReused` in `internal/kube`.
