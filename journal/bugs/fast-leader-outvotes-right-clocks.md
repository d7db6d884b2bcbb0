# A leader's fast clock overrode a majority once the log's time was ahead

**Found by** an independent model tester (area: fixes of consensus), in the fix for [a wrong clock beside a stopped member](wrong-clock-beside-stopped-member.md).

**How it showed.** A founder whose clock was 5 s ahead was joined by two voters with right clocks. Writes stayed dated 5 s ahead for as long as it led, and a restore to a time selected the wrong version.

**Cause.** A follower's clock counted as wrong if it was behind the log's time. Both followers were, so the leader's clock was its only witness, and its stamps kept the log ahead.

**Fix.** At most a minority of the clocks is wrong. If more are behind the log, it is the log's time that is wrong, and all clocks count again. With one of the two followers down, the leader still cannot tell who is right.

**Cost.** None.

**Test.** `TestScenarioFastLeaderYieldsToMajorityBehindLog` in `internal/simulation`.

**What failed.** The first version also counted a stopped member whose clock had been behind. An independent model tester (area: second fixes of the core) combined that with a later slow clock, which then froze the commit times. Only running members count now: `TestScenarioSlowClockOfStoppedMemberBackdatesNoWrite`.
