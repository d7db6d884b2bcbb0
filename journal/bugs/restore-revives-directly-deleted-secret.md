# Open: a restore recreated a Secret that had been deleted directly

**Found by** an independent model tester (rewinds), with random histories of ownership. In both cases the plan lists the Secret.

**After an undelete.** A Secret was collected with its owner, undeleted by name, and deleted directly. The owner's restore recreated it, because `indexReplacedObjects` still finds its owned version.

I tried to omit each version of an object that was recreated later. That fixed the case and passed the package's tests. But it also omitted the original Secret if a later installation had adopted it before its deletion, which is a silent loss. I dropped it.

**After a reused name.** blue's Certificate and its Secret were deleted directly. green got a Certificate of that name, and was deleted. green's restore recreated blue's Secret, because the step has the UID of the first Certificate and the owners of both. That is the cause of [another open bug](restore-recreates-unrelated-predecessor.md). The [temporary steps](replaced-dependent-mixes-owners-secrets.md) that fix three Certificates do not fix two, and nothing else was tried. A plan needs a step for each object, not for each key.

**Tests.** `TestRestoreOmitsSecretThatWasRevokedAfterItsUndelete` and `TestRestoreOmitsRevokedSecretOfEarlierDependentWithSameName` are the expected failures.
