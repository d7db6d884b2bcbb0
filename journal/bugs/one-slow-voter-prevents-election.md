# One voter with slow syncs prevented an election in a bare majority

**Found by** an independent model tester (area: second fixes of the core). `b848b8a` has it too.

**How it showed.** Each sync of one follower of three took 2 s, and the leader was killed. The survivors elected nobody for 40 s, although the same disks commit a write in 3 s under a leader. Nothing was lost.

**Cause.** The [fix for slow syncs](slow-syncs-prevent-election.md) extends a campaign by the member's own sync time. The voter with the fast disk kept its limit of 1.6 s. Its next pre-vote closed the campaign, so each vote came too late. The slow voter also queued its pre-vote grants behind the sync of its vote. They arrived together with that vote and started new campaigns, with five voters two at once.

**Fix.**

- A vote that arrives after its campaign shows how long votes take. Until a leader is known, that member's campaigns wait twice as long, up to the request timeout of 7 s.
- A voter drops requests for pre-votes while its vote is not durable.

Both change only timing or drop messages, and need no new message. The tester's case now acknowledges a write 15 s after the kill.

**Cost.** The first campaign of each fast voter still fails. A member that has seen a late vote repeats a split election up to 7 s later.

**Test.** `TestScenarioElectionOutlastsSlowSyncsOfOneVoter` in `internal/simulation`, with a planted bug for each half.

**What failed.** Refusing pre-votes alone, as first suggested, elects nobody: Raft discards a candidate's votes as soon as it asks for pre-votes, whatever the answers. A backoff that always grows to 7 s was rejected, because it would slow down the election after every long partition.
