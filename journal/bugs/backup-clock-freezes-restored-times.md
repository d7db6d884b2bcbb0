# One member's wrong clock reached a restored cluster through its backup

**Found by** an independent model tester (fixes of the state machine), in the fix of [a restored backup's last state](last-state-of-restored-backup-misread.md). No release had the first effect.

**How it showed.** A member whose clock was a day ahead served a backup, which was restored with `--at`. Every write of the new cluster was dated tomorrow, and `revctl restore --at` wrote the value that the rewind had removed.

**Cause.** The rewinding writes were dated after the backup's creation time, and commit times never decrease. That time is one member's unchecked clock; commit times are a majority's. The offset of the new revision had the same mistake: a slow clock added one, so a later restore of another backup started lower.

**Fix.** The rewinding writes follow the backup's last commit time. From cluster version 3 the offset is only the recorded one.

**Cost.** None.

**Tests.** `TestFastClockOfSavingMemberDoesNotDateRewind` and `TestSlowClockOfSavingMemberAddsNoOffset` in internal/seed.

**Wrong guess.** The creation time seemed the natural date, because every member reads the same one from the file. Being shared does not make it right.

**What remains.** Below cluster version 3 no offset is recorded, so a slow clock still adds one: `TestSlowClockOfSavingMemberAddsNoOffsetBelowClusterVersion3` is expected to fail. A cluster that was restored with a `--revision` ahead of the clock gives the same revision and creation time, and its offset must be kept. The last commit time is no arbiter, because at those versions it is one leader's clock: a fast one would remove a true offset, and reuse revisions at the first restore.
