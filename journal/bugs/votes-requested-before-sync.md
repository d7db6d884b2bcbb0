# A candidate asked for votes before its term and log were durable

**Found by** two independent model testers (consensus, review).

**How it showed.** `fdatasync` stalls on a member, which campaigns, and is killed and restarted inside the stall. With three voters it led one term twice, wrote other entries at the same positions, and lost an acknowledged put. With five, a delayed vote for the log that it had only in memory elected its next process, which lacked a committed put and assigned that revision again.

**Cause.** With asynchronous storage writes, the Raft library sends `MsgVote` at once and delays only the candidate's vote for itself. The other voters alone are a majority, and a grant names only the term. So a grant could count for a process that had forgotten the term, or the log position for which it was given.

**Fix.** `routeMessages` queues vote requests behind the log's pending writes, also after `MsgTimeoutNow`, and they are dropped if the campaign has ended by then. A member starts no campaign while its term or vote is not durable, so a stalled disk no longer raises terms. The campaign timeout starts when a vote becomes durable, and not when it is cast.

**Cost.** An election takes two syncs in sequence instead of two in parallel. No format changes. A cluster is protected once every voter is upgraded.

**Why the simulation missed it** in over 100,000 seeds, and what it does now:

| Gap | Now |
|---|---|
| `checkSentMessage` covered only grants and acknowledgements | `isPromiseDurable` has a rule for every type of message, and fails for an unlisted type |
| "One leader a term" compared member ids | It compares processes |
| A stall hit the whole disk and outlasted a kill, so the next process started only after the old messages had arrived | `stallLogOrStorage` stalls either one, starts an election, and kills and restarts the member inside the stall |

**Tests.** `TestScenarioRestartInsideLogStallLeadsNoTermTwice` and `TestScenarioVoteForUnsyncedLogElectsNoLaterProcess` are the two failures. The bug is planted for both, and for the random seeds with invariants.

**A fix that fails.** The testers tried holding back the *grants* until the term is durable. That prevents only the first failure: in the second, the next process has synced the same term when the old grant arrives.
