# The corrected clock of a restarted member still counted as wrong

**Found by** an independent model tester (core), who stepped the clocks of real processes.

**How it showed.** One follower of three was an hour ahead, was stopped and corrected. While a second clock was an hour ahead, the first member started. The writes of that moment, and so of the next hour, were dated an hour ahead.

**Cause.** The leader [ignores the wrong clock of a silent member](wrong-clock-beside-stopped-member.md). The member's first message ended the silence, but only a heartbeat response replaces the recorded clock, and an unverified member sends none until its barrier is committed.

**Fix.** The first message after such a silence deletes the record.

A second tester found the same stale record at the other end: a clock that was corrected 10 ms before a kill. An append response with the right time cleared `isAheadOfLog`, while `maxOffset` stayed an hour ahead for the whole downtime. That flag now covers both.

**Rejected.** Deleting it after any silence would drop `maxOffset` after a pause of all members, when it keeps delayed messages from looking like slow clocks.

**Test.** `TestScenarioCorrectedClockOfRestartedMemberMovesNoCommitTime`, for a first clock that is ahead and one that is behind, and `TestScenarioClockCorrectedJustBeforeStopMovesNoCommitTime`.
