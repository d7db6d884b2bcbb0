# One voter with slow syncs prevents an election in a bare majority (open)

**Found by** an independent model tester (area: second fixes of the core). `b848b8a` has it too.

**How it shows.** Each sync of one follower of three takes 2 s, and the leader is killed. The survivors elect nobody for 40 s, although the same disks commit a write in 3 s under a leader. With 1.5 s, the election takes 11 s. Nothing is lost.

**Cause.** The [fix for slow syncs](slow-syncs-prevent-election.md) extends a campaign by the member's own sync time. The voter with the fast disk keeps its limit of 1.6 s. Pre-votes need no sync, so it raises the term before the slow voter's vote is durable, and each vote arrives for an outdated term.

**State.** No fix has been tried. A voter could refuse pre-votes while its term or vote is not durable, or the backoff of consecutive campaigns could grow to 7 s.

**Test.** `TestElectionOutlastsSlowSyncsOfOneVoter` in `internal/simulation` is expected to fail.
