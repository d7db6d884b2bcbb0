# Slow commits stretched leases and the history window

**Found by** an independent model tester (core). `b848b8a` has it too.

**How it showed.** With syncs of 2.5 s, a lease of 15 s lasted 38 s.

**Cause.** At most a second counts between two entries, so that a pause of the leader expires nothing. An idle leader appended its next entry only after the last commit, and a busy one once its pipeline had room. So each slow commit counted as a pause.

**Fix** (`consensus/slowcommit.go`). The leader appends an entry every 500 ms behind uncommitted ones too, and applying an entry is unchanged. That is safe because a lease does not age from the log position of its renewal until a notice that follows the renewal's commit. So a renewal need not commit in time, only enter the log. The extra entries carry the queued renewals past a full pipeline, and stop whenever a renewal might not get there:

| The leader appends no extra entry while | Because |
|---|---|
| No complete message has come from a majority for half an election timeout | Renewals may be cut off, or wait behind a large message |
| 512 urgent commands wait | A member stops reading renewals when 1,024 or more are unanswered |
| A voter waits for space, or the leader does not serve yet | Renewals may be refused |
| The cluster version is 1 | A lease then ages from the append of its renewal |
| An entry has waited for 7 s | Requests time out, so this is an outage |

The tester's lease now lasts 19 s. The rest is the commit of the entry that expires it.

**Cost.** Up to 7 s of a stall of all disks now count, instead of 1 s. A client that sends no renewal meanwhile, because it waits for another call, can lose a short lease, as with etcd. The pipeline can hold 14 more entries.

**Tests.** `TestScenarioLeaseExpiresOnTimeWithSlowSyncs` replaces an expected failure that looked only at the cap. `TestScenarioStalledCommitsExpireNoRenewedLease` has a case and a planted bug for the full pipeline and for the first, second and last row.

**What failed.** The bug was first left open, because raising the cap expires renewed leases in a stall and changes what an entry does. Empty extra entries expire a lease whose renewal is queued behind a full pipeline. The first version also put ordinary writes into them, so a write that was queued behind a full pipeline was applied after its timeout: `TestLeaderDropsQueuedWritesThatTimedOut` caught that. The busy scenario first measured the simulation's checkpoints, which block apply.
