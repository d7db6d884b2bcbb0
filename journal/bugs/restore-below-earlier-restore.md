# A restore started below an earlier one, and a watch stayed silent

**Cause.** A backup cannot record a `--revision` or a fast clock of a later restore. A resumed watch then waited for a revision a day ahead.

**Fix.** After a read barrier, a watch more than 1,000,000 revisions ahead ends as compacted. That is one second of the revision clock, so a lower restore escapes only by starting within that second. The one likely way to do so is a repeated command with `--revision`, so a founder records its start revision outside the data directory, and refuses the same one again.

**Rejected.** Refusing a `--revision` ahead of the clock: the other members' clocks differ, and a fast clock has the same effect. Ending every distant watch: etcd waits, so a store that was never restored does too. Proxies need no rule of their own, because they drop their state with the cluster id.

**Tests.** `TestWatchEndsAfterRestoreBelowEarlierOne`, `TestSecondClusterDoesNotStartAtRevisionOfFirst`, `TestLaggingMemberCatchesUpBeforeItJudgesDistantStart`.
