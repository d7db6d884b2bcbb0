# One follower's full disk filled the leader's with log

**Found by** an independent model tester (disk).

**How it showed.** Another program filled the disk of one follower of three members. After about 700 MiB of overwrites, the leader's disk of 1 GiB counted as full, and every put failed, although its storage was empty. Stopping the follower ended that.

**Cause.** The leader kept up to 4 GiB of log for any follower that answered heartbeats, whatever space it had. With two voters full, it had no successor.

**Fix.** Four times a second, each member derives a limit for its log from its free space: the usual 128 MiB, plus half of what exceeds the reserve, the log's own budget and twice the margin. On a small or full disk it falls to as little as 16 MiB. Refused puts are still logged, but within that limit.

**Cost.** With little free space, a follower needs a snapshot sooner, and one that catches up under heavy writes may need another.

**Test.** `TestScenarioLogForStuckFollowerDoesNotFillLeader` in internal/simulation. Its first version passed five seeds without the fix, because it let the full leader hand over leadership, which releases the log.

**Rejected.** Releasing the log when a follower makes no progress: one that fetches a large snapshot makes none either, and a slow one would still fill the disk.
