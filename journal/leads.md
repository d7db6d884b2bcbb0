# Leads

Independent model testers and the authors of the [fixes](bugs) noted these, and nobody has reproduced them. Unless stated, they come from reading the code.

| Area | Lead |
|---|---|
| Elections | One member vanished without a log line, once. Its process id may have been killed by another harness |
| | Another exited once after a harness had rewritten its clock function in memory, and its log was deleted. 354 replays of those faults and 6,000 clock steps did not repeat it |
| Membership | An id that was adopted from a pending list may be refused by a peer whose checkpoint precedes that change, after a power loss during `member update` |
| Log | A kill inside a header or marker that spans two pages may still leave the log unverified |
| | A cluster that has just grown from one voter has a sole voter's checkpoint for about 2 s, in which log damage would prevent the start although peers have the data |
| Expiry | On six cores of a busy host, the p99 at 8,000 writes/s was two to four times higher in the second hour of [the soak](soak.md) than in the first |
| Rewinds | After 2 million unrelated writes, one dry run of a Namespace's undelete took 9.6 s instead of 2.5 s, probably in `readMissingReferences` |
| | A second rewind may miss data whose owner in between has no CRD, an operator's ownerless claims, or data that the undo deleted before its owner |
| | `listRedeletedKeys` may scan the whole window for a cluster-scoped owner. A Secret that was undeleted by name may be omitted after a further restore and undo |
| | An index that an eviction really failed after a replaced Pod may be resumed. A concurrent scale-up may make a claim seem deleted |
| | Below cluster version 3, the undo of a restore that overwrote a leased key is refused. `--from-backup` sometimes reported a leased key as a conflict instead of skipping it |
| Time | A member that stopped while ahead still counts for one election timeout. On a slow link, a leader that is up to 3 s ahead is trusted, which may make right clocks seem to be behind the log |
| Overload | On 10 shared cores, `462516e8` completed [5 to 7% fewer writes](scorecard.md#slow-and-distant-members) than `cab6a331` in three pairs of three, with 4 to 7% more CPU per write on the members. Two pairs on other cores had equal rates, and 9% more writes. It was not profiled or bisected |
| Storage | An update of a cold key costs [one read on every member](cold-reads.md#what-stands-in-the-way). A cold store of plain values, whose delta chains take several, is unmeasured |
| | An erasure stops ordinary expiry while it runs, so a large store grows during the hourly one |
| | `addReplayedRecords` peaked at 271 MiB with keys of 2.6 KB, outside the budget. `keyOrders` takes 4 bytes for each record |
| Simulation | `TestScenarioSheddingMemberHoldsWritesWhileItFallsBehind` fails for about 5% of other seeds. The workload may pause within its 150 ms, and a cut-off member ticks only every 50 ms |
| Speed | In [one of three long runs](large-cluster-at-the-limit.md#the-final-runs-at-60a17f54), a proxy dropped its largest copy and then stayed behind until the window overtook it |
| | `Status` of a member that is over 3 s behind can be below a write that it has forwarded and acknowledged. It was not compared with cab6a331 |
| | The storm at 64,000/s had [refusals in two of eight runs](scorecard.md#the-targets-at-the-limit-at-60a17f54), against one of eight, on a starved host, at `79402829` |
| | Side files were not tested with torn sectors on real processes, nor their back-off on a capped disk |
| Recovery | Two empty members can choose each other as a snapshot's source, which costs 3 s |
| | A second attestation with the clock set back, and a restored storage that has not founded its cluster beside `IsForeignState`, were not tested |
| | A return to cab6a331, two unverified restarts there without a leader, and an upgrade may mark an intact log as outdated |
| | A rescue from survivors that cannot reach each other keeps only the published revisions that the chosen one knows |
| | In a cluster that had an attestation under cab6a331, upgraded members ignore the lag and the hashes of those that still run it |
| Access | `ApplyStep` probes the given endpoints before apply has checked its caller. A member with an empty disk relays renewals without checking the token's expiry |
| | All connections of a proxy share one login at a time, which a paused member may hold for a second. `ReadChanges` may starve for scan slots |
| | A member's restart during a migration may revive permissions that its poll of etcd had removed |
| Locks | A call that is canceled while its key is being written may leave that key until its lease ends |
| Watches | A group's read on a proxy fetches the unwatched keys between its ranges |
| Migration | Behind `etcd grpc-proxy`, a cutover fences etcd and then aborts, because it does not recognize the relayed error |
| | With a password, a repeated cutover exits with 0 if etcd has no leader for 3 s for another reason |
| Archive | `verify` restores only the newest point. Below cluster version 6, a restored cluster's base fulfills a pending purge, although the command fails |
| | Amazon's S3, managed keys and instance roles were never tried. Two refusals were seen once each: "archive is not of this cluster" after a rollback, and a "has left the window" |
| Rewinds | A repeated `--cancel-deletion` closes admission for seconds, so a ReplicaSet may wait 5 minutes for a refused Pod. `--helm-release` across an archive's gap was only read |
| | `-l key!=value` recreates an owned child with that label, as the reference says, but unlike the comment on `kube.Filter.Labels` |

Almost every tester of a fix has found a further bug, often a regression of that fix. Most were in the timing of lease renewals, and in rewinds of held rollouts and of dependents whose names were reused.

## Refuted

| Lead | Why it is no bug |
|---|---|
| A snapshot lacks the membership changes made during its transfer | The member recovered within 4 s, in 3 of 3 runs |
| `answerProgressRequest` drops a request instead of deferring it | Only while a watcher starts ahead of the store, as etcd 3.7.4 does |
| RST_STREAM for an idle stream closes a connection | Storms of cancellations from grpc-js and grpcio caused no protocol error |
| Streams through proxies are 35 s behind after an outage, and 2,500 watches take 30 s | They were current within 1 s after all members were killed, and those watches resumed within 6 s. A real power loss was not tried |
| A failed rescue leaves a file that `snapshot status` accepts | It leaves none. Only output that was piped remains, and the command exits with 1 |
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
