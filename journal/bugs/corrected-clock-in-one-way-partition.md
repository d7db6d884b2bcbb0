# A corrected clock stayed wrong in a one-way partition

**Found by** an independent model tester (core).

**How it showed.** A follower's wrong clock was corrected while it received nothing. A second follower's clock then jumped an hour ahead, and so did the commit times.

**Cause.** The leader dropped its record of a wrong clock only at a heartbeat response, or [after a silence](restarted-member-keeps-wrong-clock.md). This member answered no heartbeat, but was not silent.

**Fix.** Any message drops that record once the last heartbeat response is older than an election timeout.

**Test.** `TestScenarioClockCorrectedInOneWayPartitionMovesNoCommitTime`, for a clock that was ahead and one that was behind.
