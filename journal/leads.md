# Leads

Independent model testers and the authors of the [fixes](bugs) noted these, and nobody has reproduced them. Unless stated, they come from reading the code.

| Area | Lead |
|---|---|
| Elections | One member vanished without a log line, once. Its process id may have been killed by another harness |
| | Another exited once after a harness had rewritten its clock function in memory, and its log was deleted. 354 replays of those faults and 6,000 clock steps did not repeat it |
| Membership | An id that was adopted from a pending list may be refused by a peer whose checkpoint precedes that change, after a power loss during `member update` |
| Log | A kill inside a header or marker that spans two pages may still leave the log unverified |
| | A cluster that has just grown from one voter has a sole voter's checkpoint for about 2 s, in which log damage would prevent the start although peers have the data |
| Snapshots | A source that stalls but remains the leader may still delay a fetch by about 51 s |
| | A snapshot lacks the [membership changes](bugs/snapshot-restores-earlier-membership.md) made during its transfer. A fetch may wait if no source can write a checkpoint after the last change |
| Expiry | On six cores of a busy host, the p99 at 8,000 writes/s was two to four times higher in the second hour of [the soak](soak.md) than in the first |
| Rewinds | After 2 million unrelated writes, one dry run of a Namespace's undelete took 9.6 s instead of 2.5 s, probably in `readMissingReferences` |
| | A second rewind may miss data whose owner in between has no CRD, an operator's ownerless claims, or data that the undo deleted before its owner |
| | `listRedeletedKeys` may scan the whole window for a cluster-scoped owner. A Secret that was undeleted by name may be omitted after a further restore and undo |
| | An index that an eviction really failed after a replaced Pod may be resumed. A concurrent scale-up may make a claim seem deleted |
| | Below cluster version 3, the undo of a restore that overwrote a leased key is refused. `--from-backup` sometimes reported a leased key as a conflict instead of skipping it |
| Time | A member that stopped while ahead still counts for one election timeout. On a slow link, a leader that is up to 3 s ahead is trusted, which may make right clocks seem to be behind the log |
| Overload | On 10 shared cores, `462516e8` completed [5 to 7% fewer writes](scorecard.md#slow-and-distant-members) than `cab6a331` in three pairs of three, with 4 to 7% more CPU per write on the members. Two pairs on other cores had equal rates, and 9% more writes. It was not profiled or bisected |
| Proxy | At `33f915e`, streams through proxies were 35 to 50 s behind after a power loss, and a member with an old disk took 35 s to become ready. Neither was profiled |
| | On an overloaded host, 2,500 watches on one stream took 30 s through a proxy, and under 10 s on a member |

Almost every tester of a fix has found a further bug, often a regression of that fix. Most were in the timing of lease renewals, and in rewinds of held rollouts and of dependents whose names were reused.

## Refuted

| Lead | Why it is no bug |
|---|---|
| A pre-candidate that learns of its own absence never campaigns again (`tickElection`) | It can learn that only from an append or a snapshot, and both make it a follower, which clears its admissions. Each admission has already counted its whole log and the member itself. Only an exclusion blocks a candidate, for five election timeouts. A build that panicked at any other block passed all scenarios and 3,000 seeds |
| `joinContact` lets an old cluster capture founders that reuse its names, URLs and token | They do join, and must: they cannot be told from its wiped members, which would otherwise serve an empty store. They have no data to lose, restored or imported founders never join, and another token separates them: `TestFoundersJoinContactOnlyIfTokenMatches` |
| The hourly erasure misses a snapshot in transfer, or fails on a nearly full disk | In the simulation, an idle store's erasure, which runs the same code, leaves a deleted key on no disk: `TestScenarioErasureReachesSnapshotInTransfer` and `TestScenarioErasureFinishesOnNearlyFullDisks` |
| An undelete aborts for a key that was deleted before `--since`, and then leased and expired after the guard | It skips that key: `TestGuardedUndeleteSkipsLaterLeasedVersionOfKeyDeletedBeforeMinRevision` |
| revstore may have expired a lease early before the cutover, as a paused member of etcd resumed | Until the cutover, every deletion in the copy is an event of etcd, its leases have no deadline, and it rejects revocations: `TestMigratingStoreAppliesNoClientWriteAndExpiresNoLease`. A member confirms a renewal only with etcd's own response. So etcd deleted it, as 3.5 does alone too. The two runs were not repeated |
| A range deletion that had timed out was applied twice | The checker gave an ambiguous revision to the later of two calls. That rule produced 18 and 22 false duplicates in two runs, and a checker with unique markers found none among 7,649 applied writes with an unknown outcome. The first record was not saved |
| Renewals of expired leases under the fence make unrelated leases expire, also on etcd | The harness starved the processes: it read `/proc/net/tcp` for each connection. Without that, nine runs lost nothing |
| Overlapping purges and crashes leave a value on a disk | Searches after 97 such purges found none, at a small size |
| The hourly erasure leaves deleted values at full size | Three members held 2 million objects under 1,000 writes/s for 66 minutes, with a window of 10 minutes. Each had all 200 random markers just after their deletion, and none after the erasure. That is weak evidence: ordinary expiry had removed all but two before it |
| `--skip-conflicts` writes the claims of a StatefulSet that is a conflict | It does, as its plan lists. Beside a terminating claim, and beside another StatefulSet of that name, they stayed bound to their volumes, and the repeated restore used them |
| An undelete without keys waits for 5 minutes if the deleted object blocks the garbage collector | It does, without output. It then fails without restoring anything and names `--encryption-config`, with which it succeeds |
| `writeGatewayError` hides an unknown outcome behind the refusal of a body | A unary body is read completely before its call, and a refused one is never sent: `TestGatewayRefusesBodyOnlyBeforeItsWriteIsProposed` |
| A proxy of `b848b8a` never leaves a member that cannot send | That is a [fixed bug](bugs/proxy-stays-on-member-that-cannot-serve.md) of that release. Its put timed out, and a current proxy changed its member |
| A member lets a current stream fall behind the window in a long overload | That [recurred only with a generator that lacked processors](scorecard.md#slow-and-distant-members), whose sockets held megabytes unread, and on `cab6a331` too. Overloaded members alone kept 500 streams current for 90 s. The sockets of the original three runs were not inspected |
