# A bulk load outran the apply of a majority (fixed)

**Found** in a run across machines, and listed as a known issue.

**How it showed.** The members that applied more slowly than the leader stopped serving, for minutes beyond the load. Had the leader failed, writes would have waited for them.

**Cause.** A commit needs only the logs of a majority, and the writes of the leader's clients wait only for its own apply.

**Fix.** While the majority's applied index is a second behind, each report interval of 250 ms allows the leader three quarters of the entries that the majority applied in the last one. Urgent commands and membership changes pass. A minority still slows nobody.

With three real members, both followers running 40% of the time, and 25 s of bulk load through the leader (one run each, on a busy host): without the limit, 75,500 puts/s and both followers stopped serving; with it, 46,300 puts/s, no error, and both kept serving.

**Rejected, by argument.** Stopping the writes until the lag is gone: a returning voter that the majority needs would stop them for its whole replay, which it runs far faster than the load.

**Cost.** If the apply of a majority stalls, writes stop after a second, where a faster leader used to go on alone. While the limit binds, a write can wait for the next 250 ms.

**Tests.** `TestScenarioLeaderWaitsForApplyOfMajority`, which was skipped, `TestScenarioBulkLoadDoesNotOutrunMajority` and `TestScenarioSlowMinorityDoesNotDelayWrites`.
