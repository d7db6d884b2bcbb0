# A slow clock in a bare majority made a restore to a time keep later writes

**Found by** an independent model tester (core). It is what remained of [a wrong clock beside a stopped member](wrong-clock-beside-stopped-member.md), whose entry argued that no fix exists.

**How it showed.** Two of three voters start after an outage, and one clock is 10 s slow. Writes are dated 10 s early, so a restore to a time before a bad write keeps it. A leader whose own clock is behind the log has the same effect.

**Cause.** Two clocks differ, and either may be the wrong one. The leader takes the earlier, because a time in the future would hold back all later commit times.

**The argument, checked.** It holds for the date: a run with the other clock 10 s fast has the same messages, so no rule dates both right. It does not hold for the restore, because the leader knows that it cannot tell.

**Fix.** If the clocks that the leader has heard allow a true time over 250 ms after the one that it takes, the entry's time carries that uncertainty. `ResolveTime` refuses a time within the uncertainty of the revision that it selects. Checking that one suffices: earlier revisions were written before it, and later ones are not dated too late.

The uncertainty is a code in the nanoseconds within the millisecond. So it reaches the storage, snapshots and backups with each commit time, and members of every version apply the entry alike.

**Cost.** Such a time is refused even if the wrong clock was the fast one and the date is right. Dates move by under a millisecond. One in 29,000 revisions of earlier releases has a code by chance, and the times that select it may be refused. The refusal needs an upgraded leader at the write and an upgraded member at the query.

**Still open.** The commit times that history shows are early. `TestScenarioSlowClockAfterOutageBackdatesNoWrite` is expected to fail.

**Rejected.** Refusing writes gives right dates, and so does holding each write until the slower clock has reached the faster one's time. Either stops Kubernetes, or adds the whole skew to each write, for one stopped member and one unsynchronized clock. A command that records the period needs a new cluster version and a list in the state.

**Tests.** `TestScenarioSlowClockInBareMajorityMisleadsNoRestore` and `TestTimeCarriesItsUncertainty`. Every simulation run without a wrong clock also requires that no time is uncertain.
