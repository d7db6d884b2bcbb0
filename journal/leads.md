# Leads

Independent model testers and the authors of the [fixes](bugs) noted these, and nobody has reproduced them. Unless stated, they come from reading the code.

| Area | Lead |
|---|---|
| Elections | One member vanished without a log line, once. Its process id may have been killed by another harness |
| Erasure | The hourly erasure has not run at full size |
| | Nobody has searched the disks after overlapping purges and crashes since the engine [finishes each erasure](bugs/later-erasures-starve-purge.md) |
| Proxy | At `33f915e`, streams through proxies were 35 to 50 s behind after a power loss, and a member with an old disk took 35 s to become ready. Neither was profiled |

Each round of testing of the fixes found further bugs: 28 in the first and 12 in the second. The fixes of the second round's finds have had no tester of their own.

## Refuted

| Lead | Why it is no bug |
|---|---|
| A pre-candidate that learns of its own absence never campaigns again (`tickElection`) | It can learn that only from an append or a snapshot, and both make it a follower, which clears its admissions. Each admission has already counted its whole log and the member itself. Only an exclusion blocks a candidate, for five election timeouts. A build that panicked at any other block passed all scenarios and 3,000 seeds |
| `joinContact` lets an old cluster capture founders that reuse its names, URLs and token | They do join, and must: they cannot be told from its wiped members, which would otherwise serve an empty store. They have no data to lose, restored or imported founders never join, and another token separates them: `TestFoundersJoinContactOnlyIfTokenMatches` |
| The hourly erasure misses a snapshot in transfer, or fails on a nearly full disk | In the simulation, an idle store's erasure, which runs the same code, leaves a deleted key on no disk: `TestScenarioErasureReachesSnapshotInTransfer` and `TestScenarioErasureFinishesOnNearlyFullDisks` |
| An undelete aborts for a key that was deleted before `--since`, and then leased and expired after the guard | It skips that key: `TestGuardedUndeleteSkipsLaterLeasedVersionOfKeyDeletedBeforeMinRevision` |
| revstore may have expired a lease early before the cutover, as a paused member of etcd resumed | Until the cutover, every deletion in the copy is an event of etcd, its leases have no deadline, and it rejects revocations: `TestMigratingStoreAppliesNoClientWriteAndExpiresNoLease`. A member confirms a renewal only with etcd's own response. So etcd deleted it, as 3.5 does alone too. The two runs were not repeated |
