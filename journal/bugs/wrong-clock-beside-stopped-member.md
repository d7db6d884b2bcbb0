# One wrong clock decided the commit time while a member was stopped

**Found by** an independent model tester (core), as two bugs.

**How it showed.** A follower's clock jumped a year ahead, and it was stopped. When a second clock was briefly ahead 15 s later, all commit times moved a year ahead for good, and a restore to "3 s ago" deleted a live key. Separately, with three of five members running and one of them an hour behind, every write was dated at the start of that fault, and a restore to a time kept a bad value.

**Cause.** The leader uses the time that a majority's clocks have reached. It counted a peer's last time however old that was. And with exactly a majority of clocks known, that rule selects the slowest.

**Fix.**

- The consensus state holds the highest time of any entry. A silent peer counts only if its last message was not ahead of that time.
- Heartbeats carry that time too. A response that is dated before it proves that the follower's clock is wrong, whatever the delay. Only a minority is wrong, so each such proof lowers the number of clocks that must agree by one.
- `ResolveTime` refuses a time if the revision after the selected one is dated over a second after the newest entry. That also protects a cluster of one whose clock was ahead once.

**Cost.** 8 more bytes in each heartbeat, and an optional field in the consensus state, which earlier releases ignore.

**Limit.** If only a bare majority has ever been heard, and a clock is behind the others but not behind the log, as when it was already slow before a long outage, its time is used. The leader cannot tell that from its own clock being ahead, and a time in the future would last. `TestScenarioSlowClockAfterOutageBackdatesNoWrite` shows it, as an expected failure. A restore to such a time [is refused](slow-clock-misleads-restore.md). Once the date of a wrongly dated revision has passed, `ResolveTime` has no evidence left.

**Tests.** `TestScenarioClockOfStoppedMemberMovesNoCommitTime`, `TestScenarioSlowClockInBareMajorityBackdatesNoWrite` and `TestResolveTimeRefusesTimeBeforeRevisionDatedInFuture`.

**Rejected.** Ignoring every silent peer makes the second bug more frequent, because their right clocks outvote the slow one. Following most of the running voters lets two members with one bad time source move the time ahead.
