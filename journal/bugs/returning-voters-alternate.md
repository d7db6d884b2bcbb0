# A returning voter that was catching up counted as stalled

**Found by** an independent model tester (fixes of consensus). The [fix for a stalled voter](stalled-absent-voter-blocks-healthy-one.md) caused it, and had accepted the alternation as a cost without measuring it.

**How it showed.** Two of five voters were recorded as absent, a third failed, and both returned with 40 MB to catch up at 20 Mbit/s. Leaders resigned 23 times, and writes resumed after 51 s instead of 19 s.

**Cause.** The leader took a constant commit index for a stall. That index cannot advance until the counted voter has its whole backlog.

**Fix.** A voter is stalled only if its own acknowledged index has also been constant for five election timeouts. Each voter has its own time: with nine voters two are counted, and the progress of one must not hide the stall of the other. The same case now takes 19 s, without a resignation.

**Cost.** A voter that advances slowly is kept, although the other might be faster. The leader sees no progress within a snapshot transfer or within one entry, so it still resigns if one of those takes over five election timeouts.

**Test.** `TestScenarioAbsentVoterThatCatchesUpKeepsItsLeader`. Its first version measured snapshot transfers by mistake, because the simulation's short retention had truncated the log.

**Still open.** An independent model tester (area: second fixes of the core) showed that this cost can prevent the recovery. With values of 1.4 MB on links of 2 to 4 Mbit/s, 3 of 12 runs had about 25 resignations and no write in a minute; `b848b8a` hangs there too. No fix has been tried. The bytes in transmission could count as progress, or the timeout could double after each resignation without a commit. `TestAbsentVoterThatReceivesLargeEntryKeepsItsLeader` is expected to fail.
