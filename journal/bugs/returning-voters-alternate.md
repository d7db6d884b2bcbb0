# A returning voter that was catching up counted as stalled

**Found by** an independent model tester (fixes of consensus). The [fix for a stalled voter](stalled-absent-voter-blocks-healthy-one.md) caused it, and had accepted the alternation as a cost without measuring it.

**How it showed.** Two of five voters were recorded as absent, a third failed, and both returned with 40 MB to catch up at 20 Mbit/s. Leaders resigned 23 times, and writes resumed after 51 s instead of 19 s.

**Cause.** The leader took a constant commit index for a stall. That index cannot advance until the counted voter has its whole backlog.

**Fix.** A voter is stalled only if its own acknowledged index has also been constant for five election timeouts. Each voter has its own time: with nine voters two are counted, and the progress of one must not hide the stall of the other. The same case now takes 19 s, without a resignation.

**Cost.** A voter that advances slowly is kept, although the other might be faster. The leader sees no progress within a snapshot transfer, so it still resigns if that takes over five election timeouts. The transfer continues meanwhile.

**Test.** `TestScenarioAbsentVoterThatCatchesUpKeepsItsLeader`. Its first version measured snapshot transfers by mistake, because the simulation's short retention had truncated the log.

## One entry that takes over 2 s

**Found by** an independent model tester (area: second fixes of the core). The first fix saw progress only per entry, and had accepted that as a cost. With values of 1.4 MB on links of 2 to 4 Mbit/s, 3 of 12 runs had about 25 resignations and no write in a minute; `b848b8a` hangs there too.

**Fix.** A follower already tells its leader while a large message is arriving. That now counts as progress, unless the leader is only probing it. A voter that acknowledges nothing receives at most the 8 MiB that flow control allows, but probes are repeated without a limit and would hide its stall for good. Only the time of a resignation changes, on which safety does not depend. The tester's case takes the 12 s of its backlog, without a resignation.

**Cost.** A voter with a stalled disk is replaced only once the appends in flight have reached it. Released versions send no such notice.

**Test.** `TestScenarioAbsentVoterThatReceivesLargeEntryKeepsItsLeader`.
