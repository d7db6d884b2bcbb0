# A stalled read of the log blocked the whole member (fixed)

**Found by** an independent model tester (core).

**How it showed.** A follower returned 60 MB behind, and the leader's reads took 20 s. The others elected a new leader. On the old one, a renewal stream stayed open without answers until its lease of 10 s expired, and a put had no answer after 14 s.

**Cause.** Entries that had left the cache were read under the mutex of consensus. Proposals, their timeouts and the start of a renewal's fallback all wait for that mutex. Raft reads the entries to apply in the same way, so a follower could block too.

**Fix.** No committed entry is read under the mutex. Raft gets a placeholder with only its index and type. The apply worker replaces placeholders before it applies them. A probe is sent without its placeholder, and the follower's answer starts a catch-up stream, whose appends a new worker reads and sends. A leader whose read takes an election timeout transfers leadership: it no longer falls silent, and a quorum may be waiting for that follower.

**Safety.** Committed entries never change, so a later read returns the same bytes. A read append is sent only in the leadership that selected it, which is a delayed message to Raft.

**Cost.** A follower that needs an uncached entry waits one more round trip.

**Tests.** `TestScenarioStalledLogReadDoesNotBlockLeader` and `TestScenarioStalledLogReadDoesNotBlockFollower`.

**Rejected.** Stopping the member after a slow read would make a slow disk reopen its leader at every catch-up. Answering a probe with no entry, instead of a placeholder, keeps Raft from pausing, so it would probe after every proposal.

**The remainder, fixed later (K22).** A leader still read an uncached entry under the mutex if it did not know it as committed: after a restart and before its first commit, or with more uncommitted data than the cache holds. A catch-up stream cannot carry these, because Raft must count their acknowledgements. The log now loads the entries above its stored commit index at the start, and never evicts them. Flow control bounds their size. `TestRestartedLeaderReadsUncommittedEntriesWithoutMutex` passes.

Leases survive a blocked mutex: a renewal is proposed on another goroutine than the one that starts its fallback (`TestFallbackRenewsWhileProposalBlocks` in `internal/api`).
