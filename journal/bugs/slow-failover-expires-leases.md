# A failover on slow disks or links expired renewed leases

**Found by** the variant of test/leases with [two faults](logins-expire-leases.md#two-faults): syncs of 100 to 600 ms or round trips of 200 to 400 ms
on all members, and within 3 s one of seven faults of a member.

**How it showed.** clientv3 gave up leases of 10 s. It renews after a third of the TTL, on a tick of 500 ms, so a renewal has about 6.2 s.

**Causes.** I expected the time to be spent in unavoidable syncs, as the known issue said. Raft's log of the lost seeds showed five defects instead.

| Cause | Fix |
|---|---|
| The campaigns are 20 ms apart. With a slower pre-vote, every voter won its own, and the first election always split. The backoff then added up to 2 s | A pre-candidate answers a rival with an equal log and a higher id with its own request instead of a grant (`contestPreVote`) |
| Responses to pre-votes wait for the log write in progress, so those of all campaigns arrived at once | A voter starts its campaign after that write, in the usual order |
| With a round trip above the election timeout, each new leader stepped down before the first answer could arrive. The cluster never recovered | A leader's first timeout is longer by the time that its votes took |
| A member that could not send kept a renewal for four round trips, which include two syncs. A deposed leader even took the late commit of its last proposal for a round trip of 3.5 s, and for proof that it reaches the leader | The timeout exceeds one round trip by at most 1.2 s. A renewal that spans an election is no sample |
| A proxy made the same mistake: it returned to the deposed leader, and tried the next member after 2 s | A late answer of another term leaves the route suspect, and resets the round trip |

The first two end when a leader is overdue, so that a voter which reaches no majority cannot block the others for longer than 2 s.
Only the timing of messages changes, so earlier releases need nothing.

**Results,** in virtual time. A gap is the longest time between two responses for a lease, of all clients of a run. Runs are not deterministic.

| Build | Seeds | Runs with a loss | With a gap over 9 s | Over 8 s |
|---|---|--:|--:|--:|
| Before | 560 | 14, and 16 in a repetition | 54 | 93 |
| The first two fixes | Those 93 | 3 | 12 | 35 |
| Also the third, and the bound on the timeout | Those 93 | 3 | 3 | 24 |
| The first four | Those 93 | 0 | 3 | 25 |
| The first four | 560 others | 0 | 3 | 25 |

The fifth showed only in repetitions of seed 356, with syncs of 600 ms and a leader that cannot send: 3 of 40 runs lost a lease. Merely ignoring the sample left 13 of 160.
With the reset it is 0 of 120, and the longest gap is 9.7 s. That margin is too small for a test that must never fail, so unit tests cover those two fixes.

**Rejected, by argument.** Yielding to every rival with precedence lets a voter that can only send stop all campaigns. Precedence in the order of
the stagger depends on the last leader, about which members can disagree. Answering pre-votes during a write lets a voter with a stalled log support a campaign.

**Cost.** A campaign can start one tick later. A link whose round trip is over 400 ms, and suddenly grows by over 1.2 s, redirects renewals sooner than before.

**Limit.** A failover needs the write in progress, the candidate's vote, the voters' votes, the term's first entry and the renewal's own. At about 1 s
for each, they exceed the client's 6.2 s. `TestRenewedLeasesSurviveFailoverWithSyncsOfSeconds` is the expected failure.

**Tests.** `TestScenarioSlowSyncsSplitNoVote`, `TestScenarioLeaderIsElectedOnceOnSlowLinks`, `TestProbeAfterSlowCommitsLeavesTimeForAnotherEndpoint`,
`TestRenewalThatSpansElectionDoesNotConfirmLeader`, `TestLateAnswerAfterElectionIsNoRoundTrip`, `TestRenewedLeasesSurviveSecondFault`.
