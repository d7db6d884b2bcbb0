# A stopped member that was 0.7 s ahead let one clock date writes an hour ahead

**Found by** an independent model tester (core), as a regression of [an earlier fix](wrong-clock-beside-stopped-member.md).

**How it showed.** A follower with that lead stopped. Then the leader's clock was an hour ahead for a second, and so were all commit times for that hour.

**Cause.** A stopped member counted unless it was a second ahead of the log, while a clock counted as wrong 500 ms behind it. The two wrong clocks moved the log 0.7 s ahead, which excluded the only right one.

**Fix.** A stopped member is also ignored if it was over 250 ms ahead of the local clock, unless that was behind the log. Widening the margin of 500 ms would have let a clock that is a second slow date the writes of a bare majority.

**Test.** `TestScenarioSmallLeadOfStoppedMemberMovesNoCommitTime`.
