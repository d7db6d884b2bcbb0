# A stopped member confirmed a slow clock, so a time selected a later write

**Found by** an independent model tester (core).

**How it showed.** One voter of three was down, and the leader's machine was suspended for 8 s with both of its clocks. Later writes were dated 8 s early. `revctl restore --at` found nothing to restore, and exited with 0. A stopped member whose own clock had been slow had the same effect.

**Cause.** The leader extrapolates a silent peer's clock by its own monotonic clock. That is a lower bound, but it also served as an upper bound of the true time, so the entry had no [uncertainty](slow-clock-misleads-restore.md).

**Fix.** The upper bound is also computed from the running members alone, and the later one counts. The tester proposed to use only those. That would drop the uncertainty when a slow leader's one follower pauses.

**Cost.** While only a bare majority runs, a fast clock among them now makes times ambiguous too, although the writes are dated correctly. It cannot be told from a suspension of the leader.

**Test.** `TestScenarioSuspendedLeaderInBareMajorityMisleadsNoRestore`.
