# A concurrent version with an ended lease passed an undelete's guard

**Found by** an independent model tester (area: fixes of the state machine), in the fix for [the guard of an undelete](undelete-ignores-guard.md).

**How it showed.** During the confirmation, a planned key was put with a lease, which then ended. The undelete wrote the other keys and exited with 0.

**Cause.** For an absent key, the source was the version before its last deletion. That one's lease had ended, so the key was skipped before its guard was checked.

**Fix.** Any key that has changed after the guard takes its source as of the guard, whether it is live or not. Like the first fix, this is a rule of cluster version 3.

**Cost.** None.

**Test.** `TestGuardedUndeleteRejectsKeyWhoseLaterLeaseHasEnded` in `internal/mvcc`.
