# A membership change counted a voter whose log was stalled

**Found by** an independent model tester (core).

**How it showed.** One of three voters had waited 10 s for space. The removal of the other follower was accepted, and nothing committed afterwards.

**Cause.** The [earlier fix](member-without-data-counts-as-caught-up.md) required one acknowledgement in the leader's term. A voter that stalled after it still answered heartbeats, and so still counted.

**Fix.** A member that [reports a stalled log](stalled-voters-never-absent.md) does not count toward the remaining voters, is not promoted, and is not chosen as a successor, until it acknowledges an entry.

**Cost.** None beyond that report. A stall of less than 5 s is not seen, like one that starts just after the change. A shorter limit would refuse changes on disks that are only slow.

**Test.** `TestScenarioStalledMemberCountsForNoChange`, for a removal and a promotion.
