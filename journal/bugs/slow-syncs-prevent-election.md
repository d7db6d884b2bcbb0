# With syncs of 2 s, a majority that could commit never elected a leader

**Found by** an independent model tester (core).

**How it showed.** Every sync of three members took 2 s, and puts succeeded. After the leader was killed, the term rose to 19 in 40 s without a leader.

**Cause.** A campaign timed out after at most 1.6 s, and every vote needs a sync.

**Fix.** A campaign's timeout, and a voter's delay before its own campaign, grow by twice the duration of the sync that stored the vote, up to the request timeout of 7 s.

**Cost.** A split vote after a stalled sync is repeated that much later.

**Test.** `TestScenarioElectionOutlastsSlowSyncs` requires a leader in one term and 10 s. It uses large log files: a write that starts a new file takes four syncs, which exceed that limit of 7 s and can cost a second term.

**Related.** Slow syncs also [stretched leases](slow-commits-delay-expiry.md), and [one slow voter](one-slow-voter-prevents-election.md) still prevented an election.
