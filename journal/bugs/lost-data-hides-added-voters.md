# Lost data hid the addition of voters, and recovery assumed too few lost disks

**Found by** an independent model tester (core), while checking [the fix of a snapshot's membership](snapshot-restores-earlier-membership.md). `b848b8a` has it too.

**How it showed.** Five voters became four and five again, in the manual's order of a replacement. One had stopped while there were four. Two others then returned from old copies and reached only that one. The three elected a leader, and all five lost an acknowledged write. Three more ways gave the same result:

- The same with two replacements, so by way of three voters.
- Of three voters, an old copy caught up from the log, and lost its peers just where there were two.
- A member lost its log within 2 s of a promotion, before its next checkpoint.

**Cause.** `isCoveredBy` allowed for a minority of the newest voters that it had heard of. But those who knew of the later voters were exactly those who had lost their data. Two of five are a minority, and two of four are not.

**Fix.** The bound allows for one forgotten addition, which changes nothing for an odd number of voters. Each unverified member also reports how many voters it knew when it became untrusted. It stores that number in its log's headers, because a catch-up and a restart would erase it. After a lost log, the number is the maximum. Members can all have lost data only if they are a minority by each one's number, as the fault model requires of copies.

**What failed.**

- The finder's `len(VoterIDs)/2` alone leaves the two replacements, a catch-up that ends at one voter, and two lost logs after two promotions.
- I first raised the bound for the quorums of the previous voters too. About 2% of the seeds then waited forever, for example after a removal and one reboot. Such a quorum cannot have committed a later change, so it keeps the old bound.
- Recognizing a lost log by a checkpoint above index 1 missed a young cluster. Only the replica knows whether it is founding.
- Two of my scenarios failed for a wrong reason: `findLeader` returns the last elected member, even if it is dead.

**Rejected.** The largest number of any reporter would stop a cluster that has really shrunk, if one lagging voter remembers five. A replicated maximum would do so at every power loss.

**Cost.** After a power loss of all, four voters wait for all four. A rebooted voter that has missed two removals waits for an attestation if another disk is lost: the reports are then the same as after the two replacements. That happened in 5 of the first 7,000 seeds. The simulation now attests such a member, only if its disk is intact, and `TestScenarioVoterThatMissedTwoRemovalsNeedsNoOperator` is the expected failure. An independent model tester showed that my first exception trusted the member's own number, and so hid a planted error in it. The simulation now counts the voters itself. A member of an earlier release reports no number and uses the old bound, so the protection is complete once all are upgraded. No entry changes, and earlier releases ignore the bits and the field.

**Tests.** internal/simulation/forgotten_growth_test.go has six scenarios, which all fail with the old bound.
