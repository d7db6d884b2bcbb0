# Diverged copies lost their history and leases while nobody served

**Found by** an independent model tester (area: fixes of the state machine), in the fix for [hashes without a majority](diverged-members-serve-without-a-majority.md).

**How it showed.** The members refused every renewal, but kept a leader. After 22 s, with a window of 20 s and a lease of 15 s, each copy lacked the leased key and the versions that the operator should compare.

**Cause.** The leader withheld only commit notices. Its empty entry every 500 ms still advanced the elapsed time, by which existing marks and leases expire.

**Fix.** An unconfirmed leader stamps its empty entries with no uptime. The leader decides that before the proposal, so members of every version apply the entries alike. Entries with records still advance the time, because they mean that another member serves; hashes are also sampled by that time, and a busy cluster needs those samples to confirm its leader. Omitting the empty entries was no option: a returning voter waits for one.

**Cost.** None.

**Test.** `TestScenarioHashWithoutMajorityStopsServing` in `internal/simulation` checks a lease's TTL.
