# Diverged members kept serving if no hash had a majority

**Found by** an independent model tester (storage), through the [nested value comparison](nested-value-comparison-reads-empty-value.md).

**How it showed.** Five members had five different states. All answered default reads and acknowledged writes, at revisions from 2270 to 2312, with `/readyz` at 200 and one warning in the log.

**Cause.** A member acted only when a majority agreed on another hash. Hashes were also sampled only at the first entry of each second, so an idle cluster never compared the effect of its last entries.

**Fix.** A member stops serving while a running voter's hash has differed from its own at a later index than any that a majority has confirmed. Only samples at the same index count, so a member that is down or behind cannot cause this. Reports also carry the hash after the last applied entry. While a member is unconfirmed:

- writes in flight get a timeout, not a result;
- a marker file keeps the condition across restarts;
- it sends no snapshot, because the receiver would become a false witness;
- as leader it proposes no commit notice, and [stops the elapsed time](unconfirmed-copies-expire.md), so an idle copy keeps its history and leases.

It resumes when a majority confirms its hash, or repairs itself when a majority confirms another. Otherwise the operator restores one member's copy.

**Cost.** Availability: with one of three members diverged and one down, nobody serves. If the third then needs a snapshot, only a restore helps. A correct member can pause for one report interval, 250 ms, if it hears the wrong member first. Writes between the divergence and its detection are still acknowledged.

**Tests.** `TestScenarioHashWithoutMajorityStopsServing` in internal/simulation, and `TestOnlyDifferingHashWithoutMajorityIsUnconfirmed` in internal/replica. On real processes, five members of b848b8a were made to diverge and then upgraded: all five answered 503 and refused reads and writes, and the rescue backup of one was restored.

**What failed.** The scenario first timed out in one seed of eight: its tiny log made the returning members need a snapshot, which is refused on purpose. Older builds count each sample of a report as a vote, so two samples at one index could make a correct member erase itself; `TestHashSamplesHaveDistinctIndexes` guards that.
