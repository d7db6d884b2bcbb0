# Open: an empty former voter hid an old copy of a current one

**Found by** an independent model tester (recovery), while reviewing [the fix for hidden voters](lost-data-hides-added-voters.md). It is no regression.

**How it showed.** d replaced c while b was stopped. The removed c was wiped and started again. Then a returned from a copy made before the replacement, and b returned while d was down. a, b and c elected a leader and reused an acknowledged revision, although only one of the current voters had lost data.

**Cause.** c takes its old id from b's stale list. As one of three voters is empty, a concludes that its own disk is intact.

**Why there is no fix.** The three disks and all messages are exactly those of a cluster that never replaced c, in which a has rebooted and c has lost its disk. That cluster must resume without an operator. A record of the removal in c's member file would help only if c learned of its removal and kept that disk, but a voter is usually replaced because its machine has failed.

The fault model now counts such a process toward the minority. It already excluded a copy from a time when those that lost data were no minority, which did not say whether a removed member counts.

**Test.** `TestScenarioEmptyFormerVoterHidesNoOldCopy` is the expected failure.
