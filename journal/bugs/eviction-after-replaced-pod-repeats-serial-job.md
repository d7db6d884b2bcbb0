# An undelete repeated a serial Job that an eviction had failed

**Found by** an independent model tester (rewinds).

**How it showed.** A Job's first Pod was deleted and replaced. The second was evicted, and the Job failed. It was deleted within 5 minutes, and ran again after an undelete.

**Cause.** `isFailedByDisruption` needed another Pod that the controller had deleted, which only a parallel Job has.

**Fix.** Without such a Pod, the failure stays if a disrupted Pod was not replaced. The next tester showed that this must exclude `FailedIndexes`, which is recorded when the last Pod ends, whichever has failed.

**Tests.** `TestSerialJobKeepsOutcomeOfEvictionAfterReplacedPod` and `TestEvictionKeepsNoIndexFailureThatDeletionCaused`.
