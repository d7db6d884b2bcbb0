# Random requests against few resources

## Problem

Each known way to exhaust a member had its own regression test, but nothing combined them. `test/resources` sends bursts of every call to three members with 512 MiB of memory and disk each. Its first seed passed. The next three failed, with peaks of up to 3,648 MiB and with the well-behaved client's puts timing out. Profiles were taken whenever a member passed its budget or that client had waited for 4 s.

## Findings

| Cause | Evidence | Change |
|---|---|---|
| Backups had no limit | 1,320 MB of one heap; `too many open files` in the same series | Three at a time |
| gRPC's buffer pool has no size between 32 KiB and 1 MiB | 233 MB in responses of `Subscribe` | A pool with powers of two. A subscription reads a page only when it can send it |
| A forwarded stream buffers a window of 1 MiB | 290 MB of gRPC buffers on a member that was forwarding; the attribution is inferred | Charged to the large responses |
| Streams, concurrent reads and unread events had no limit | Up to 9,491 goroutines | Counts derived from the budget. Stalled calls end above a share |
| A put with `ignore_value` is small in the admission window, but loads a value on every member | Over 90% of the apply step in two profiles | At most 64 in the log per member |
| The apply step of a restore reads all revisions after its plan | 80 to 90% of the apply step when puts timed out in seeds 10 and 11 | One restore at a time per member |
| Commands refused by the put limit each polled on a goroutine | 34% of one member's processor time | One bounded queue |

The first five changes were measured only together: the three failing seeds then peaked at 429 to 473 MiB. Go's own limit is 461 MiB.

## Options that were not built

- **Ending a stream as soon as unread messages exceed their share.** Streams share encoded events, so one large event for 1,000 healthy watchers counts 1,000 times. Hence only calls without progress end.
- **Charging copied values to the admission window.** Its queue is in order, so ordinary writes would wait behind the copies. Waiting outside the queue also lets a canceled call leave.

## Ten times the clients

The test process first grew above 20 GB and hung. No response was involved: 86% of its heap was gRPC's copy of each unsent request. Without those it still hung, with 156,000 goroutines and a garbage collection that did not end. A burst now shares one encoding and opens its streams in sequence, and the process stays below 4 GB.

Members then still exceeded their budget. The two largest causes were not among those that had been guessed:

| Cause | Evidence | Change |
|---|---|---|
| Each lease renewal had a goroutine | 20,145 goroutines with 199 MB of stacks | A callback |
| Ranges still used gRPC's pool, so a value of 128 KiB retained 1 MiB | 180 MB of one heap | The pool with powers of two |
| Decoded batches of `ExecuteTxns` | 56 MB | Charged to the requests |

The limit on value copies became one on the estimated cost of a write, which also counts operations and ranges. An ordinary write never touches its semaphore. A queue per connection was not built: it would put more work on every write, and would not shorten what is already in the log.

The host had a load average of 50 to 150, and each member three or four processors. Each figure is the maximum of one run. The changes were measured only together.

| | Before | After |
|---|---|---|
| Peak at ten times the clients, MiB | 521, 535, 562, and one run below 512 | 456, 457 (both without the pool), 455, 461, 478 |
| A read, a put and its event at that size, s | 6.9, and up to 15 | 6.2, 6.2, 6.9, 7.3, 7.8 |
| The same at the default size, seed 1 | 2.4, 3.2 | 0.9, 1.7, 2.4, 2.7 |
| Seed 2 | 5.8 | 1.6, 3.7, 4.4 |
| A put behind 200 callers that compare 51,200 keys | 0.60, 0.73 | 0.23, 0.25, 0.25, 0.36 |
| Behind 200 callers that copy 128 values of 1 MiB | 1.3, 1.8 | 1.4, 1.6, 1.6, 1.7 |

## Processors

On a host with 32 processors and without GOMAXPROCS, four of four runs failed at the default size, with peaks of 590 to 840 MiB. One heap had 110 MB of the storage engine's arenas. Eight processors gave 457 and 511 MiB, and four gave 456 to 458. So the budget limits GOMAXPROCS. That is not sufficient: four of the next seven runs failed, at 606 to 773 MiB. The earlier comparison had also limited the clients' processors, so the gain of this limit alone is not established.

## Messages built faster than they are freed

The larger cause was that hundreds of streams each built a message before stalled calls were ended. One heap each had 343 MB in parts of a large revision for `Watch`, 390 MB in responses of `Subscribe`, and 194 MB in scans of `RangeStream`.

From three times the share of unread messages, streams now pause on each connection that has over 1 MiB unread. The pause is per connection, since a server-wide pause would let slow readers stall other clients' watches. It ends because the sweep runs whenever it applies: unread messages are either read or discarded. Scans that get no worker load serially, and so hold no arena for a batch.

Seven of seven runs then passed at the default size, at 449 to 458 MiB. At ten times the clients, two of eight runs still exceeded the budget, at 562 and 766 MiB.

## Values allocated before the meter

No heap profile caught the peak of 766 MiB. The allocation profiles of the 5 s in which it probably occurred differ by 2,118 MB, of which 1,026 MB are `ListVersions`. A scan loaded a version, with its previous value, before it reported that work. So any number of scans could each allocate 3 MB, and only then be refused a slot. That this caused the peak is inferred.

A value of 16 KiB or more is now reported before it is allocated. Smaller ones keep one call of the meter per version. Five runs at ten times the clients then peaked at 449 to 476 MiB, on a host with a load average of 50 to 100. That is too few runs to show that the peak is gone.

## The well-behaved client

At ten times the clients it still failed in five of eleven runs. [Fairness](client-fairness.md) has the design of the first four changes.

| Failure | Cause | Evidence | Change |
|---|---|---|---|
| A read got `too many requests` | All forwarded calls shared one connection's quotas | By reading, and a unit test. It did not recur in any run, also before the change | Quotas per forwarded client |
| Its watch was compacted | Its puts were refused for so long that its last event had expired when a lagging member ended the stream | A log of each probe | Expedited proposals |
| | The flood had all forwarded streams, and the reads of closed streams still took their turns | By reading | One guaranteed stream; turns by connection |
| A forwarded put failed | The session ended after 1 s of silence, which a pause of the reader alone can cause | The error text; which side paused is unknown | The reader waits twice |
| A read or a put timed out | Apply ran 17% of the time, beside 300 runnable goroutines on average | An execution trace. Half of all scheduling delay was that of goroutines of `ExecuteTxns` | One goroutine per batch of results, none per refusal; backpressure |

Canceled reads in the read index queue were a wrong guess, as far as these runs show.

Go cannot give apply a priority, so [backpressure](../docs/memory.md#backpressure) pauses the others. An unbounded pause was rejected on paper: it would hold back lease renewals for the whole of a long deletion. The same seeds ran simultaneously with and without it, each on five cores:

| | Without | With |
|---|---|---|
| Puts of the well-behaved client | 36, 41, 34 | 60, 60, 57 |
| Its slowest read, put and event, s | 6.8, 5.7, 5.9 | 5.5, 5.5, 4.5 |
| Peak, MiB | 510, 457, 456 | 459, 462, 458 |

All runs of the unmodified test at that size:

| State | Twelve cores shared with other tests | Cores of its own |
|---|---|---|
| Before | 3 of 3 passed, with over half of the puts refused | |
| Fairness, in two versions | 4 of 7. Seed 121 peaked at 537 MiB, 123 had a compacted watch, 124 a failed put and a read timeout | |
| All changes but backpressure | | 3 of 3 on five |
| All changes | 3 of 4. Seed 132 had a compacted watch at a load average of 145, when one probe took 15 s | 3 of 3 on five; 11 of 11 on ten (seeds 141 to 146 and 151 to 155, at most 489 MiB) |

Of eight instrumented runs the first failed, with a compacted watch and 602 MiB during its execution trace. In the last, 89 of 181 puts were refused for space, and one for load. In storm-mixed at 8,000 writes/s with 200,000 objects, on ten cores that were 88% busy, no member paused or expedited anything, and the new functions had 0.3% of the members' profiles.

## Ten times the size

`BenchmarkScaling` runs each known case against one member on ten cores, once per size. The budget is that of a large machine unless stated. Each cell has the smaller size first.

| Case | Size | Seconds | CPU-s | Peak, MiB | Regression test |
|---|---|---|---|---|---|
| A purge expands deltas on a small disk | 4,000 and 40,000 values of 50 KiB | 2.1, 5.2 | 1.2, 6.8 | 94, 162 | `DeltasExpireWithinReserveInLinearWrites` |
| Deletion and purge on a full disk | 300 and 3,000 MiB, which is 24 times the keys | 0.49, 10 | 0.44, 14 | 185, 2,459 | `DeletionOfAllKeysFreesFullDisk` |
| The alarm clears after a deletion | Quota of 64 and 640 MiB | 2.8, 2.7 | 0.72, 2.3 | 149, 197 | `AlarmClearsWhenNewestDeletionLeavesWindow` |
| Churn, with 127 and 106 MiB of storage at its end | 256,000 and 2,560,000 keys | 4.4, 44 | 9.1, 87 | 233, 255 | `ExpiryContinuesWhileIndexFileIsAlwaysDue` |
| 128 `ignore_value` puts of 1 MiB | 4 and 40 transactions | 0.66, 9.3 | 1.5, 14 | 365, 437 | `ApplyRetainsBoundedMemory` |
| Small events of large commands | 500 and 5,000 | 2.4, 24 | 4.5, 43 | 23, 33 | `RecentEventsDoNotRetainTheirCommands` |
| A restore deletes values of 1 MiB | 150 and 1,500 | 0.11, 1.3 | 0.31, 2.0 | 338, 368 | `RestoreHoldsBoundedMemory` |
| Concurrent History pages | 200 and 2,000 | 0.70, 4.1 | 2.0, 19 | 612, 1,151 | `StalledResponsesAreBoundedUntilTheyEnd` |
| A sorted Range is refused, budget of 512 MiB | 200 and 2,000 MiB | 0.02, 0.01 | 0.07, 0.05 | 166, 151 | `OversizedRangeIsRefusedWithoutHoldingIt` |
| A read of 100 MB behind paused ones, budget of 1 GiB | 3 and 30 | 3.5, 3.9 | 0.46, 0.49 | 284, 287 | `StalledClientDoesNotExcludeOthers` |
| Compactions, with 18 and 19 descriptors at the end | 1,000 and 10,000 | 2.4, 22 | 1.9, 16 | 12, 22 | `FrequentCompactionSealsFewFiles` |
| Idle connections, 256 descriptors | 1,000 and 10,000 | 0.14, 0.80 | 0.15, 0.69 | 12, 15 | `IdleConnectionsLeaveDescriptorsToFilesAndOtherListeners` |
| A sorted Range behind abandoned ones | 100 and 1,000 | 0.72, 0.65 | 1.9, 1.9 | 194, 199 | `LongScansTakeTurnsAndEndWithTheirCalls` |
| An event for each watcher after a large revision | 10,000 and 100,000 | 0.35, 3.5 | 0.67, 7.3 | 115, 250 | `OversizedRevisionAffectsOnlyTheFeedsOfItsKeys` |
| Paged lists of 100,000 deleted keys | 12 and 120 | 1.3, 8.5 | 3.6, 31 | 108, 156 | `ConcurrentListsEachResolveAKeyAtMostTwice` |
| A catch-up; the stream's current watcher waits up to 6 and 56 ms | 50,000 and 500,000 events | 0.48, 4.6 | 0.91, 8.8 | 136, 372 | `CurrentWatcherDoesNotWaitForThrottle` |
| Leases expire within one second | 30,000 and 300,000 | 1.5, 3.3 | 0.39, 3.3 | 66, 513 | `ScenarioManyLeasesExpireOnIdleCluster` |
| A lease of 2 s survives concurrent writers | 1,000 and 10,000 | 0.92, 8.7 | 2.0, 17 | 27, 142 | `LeasesSurviveOverloadOfExpensiveWrites` |

Two ratios exceed that of their sizes: the processor time of the deletion by a quarter, and the duration of the `ignore_value` puts by two fifths. Their allocations grew 22 and 10.4 times. [The snapshot source](snapshot-transfer.md#the-first-byte-of-a-large-file) was measured at 10 million keys, and has the test `SnapshotReadsOnlyTheRequestedIndexBlocks`.

## A stalled backup keeps the disk full

Seed 153 recovered only after about 50 s in two of three runs, with a retention of 10 s, and refused puts for space until then. Four further runs recovered in 2 to 12 s. In the two that were inspected, every member had a backup waiting for a paused client. In one of them, each member had 70 MiB of removed files open after 6 s. That wait had a timeout of a minute. That it caused the slow runs is inferred. With the change, two runs recovered in 0.9 and 1.2 s.

| Option | Verdict |
|---|---|
| A shorter timeout for all backups | Fails slow clients that harm nobody |
| End every backup during the alarm | An operator wants one before a purge, and a quota does not count removed files |
| **End it if a message waits for 3 s, the disk counts as full, and removed files occupy it** | The same rule as for memory |

Ending the backup was not enough. Only `Maintain` closed released files, and it can itself be waiting for space. In over half of the runs of the new test, a deletion then waited for 7 s and failed. A snapshot now closes them when it is released. The files of a view are still left to `Maintain`.

## The memory of a range deletion

The deletion was suspected of the peak of 2.4 GiB. It is not the cause: tombstones share the key bytes of the index, and events are dropped above 8 MiB. Peak anonymous memory in MiB with random keys of 400 bytes, one run each:

| Keys | Budget | Creation | Collection after it | Deletion | Restart | Purge |
|--:|--:|--:|--:|--:|--:|--:|
| 1.3 million | 64 GiB | 2,152 | 2,106 | 2,239 | 1,675 (after SIGKILL) | 1,672 |
| 1.3 million | 1 GiB | 1,083 | 874 | 912 | 907 (after SIGKILL) | 864 |
| 640,000 | 512 MiB | 582 | 572 | 577 | 444 | 433 |

During a deletion of 444,000 keys, the live heap fell from 315 to 272 MB. The index of 1.3 million keys takes 576 MB, but one profile after the creation had 1,119 MB of index nodes. By reading, a checkpoint keeps its version of the tree until the index file is written, and random insertions replace every leaf meanwhile.

## A limit for keys and leases

So a client that only created keys could exhaust every member's memory. A member now counts as full above a fraction of its budget. That reuses NOSPACE, and changes no result of apply. Each summary of the tree has the size of its subtree, which only creations, deletions and pruning adjust. A constant per key would have missed shared prefixes and tombstones; the proxy had one, and now uses this figure too, except before a load. Leases are estimated by constants.

One member got transactions of random keys from 16 writers until NOSPACE, and then SIGKILL, a restart, a deletion and a purge. Peak anonymous memory over all phases, in MiB, for each run:

| Budget, MiB | Key, bytes | A quarter | **A third** | Two fifths |
|--:|--:|--:|--:|--:|
| 256 | 400 | 215 | 234, 237 | 248, 269 |
| 512 | 400 | 448, 453 | 466, 446 | 517, 495 |
| 1,024 | 400 | 882 | 901, 904 | 914, 917 |
| 512 | 100,000 | 455 | 455 | 477 |
| 1,024 | 100,000 | 875 | 901 | 925 |

Two fifths exceeded the budget. A quarter was the first choice, since storm's 2 million keys take 128 MB. But storm-mixed at 8,000 writes/s adds 51 KB of tombstones a second. Extrapolated from 35 s to an hour, it needs about 320 MB, and a quarter of 1 GiB is 268. A third is 358.

Members report every 250 ms, so the index overshot its limit, by at most 23 MiB with keys of 1 MB. At a quarter of 512 MiB, grants ended at 526,000 leases and a peak of 250 MiB.

## What remains

- A probe that takes longer than the retention loses its watch when a lagging member ends the stream. So does a watcher without an event for that long, as in etcd after a compaction.
- The shares, the watchers and the stacks can together approach Go's limit, so the margin to the budget depends on the collector.
- The pause of watches is a check, not a reservation. Streams that already wait for a read from storage still build their message, and one heap had 107 MB in parts of large revisions. It also delays healthy watches that share a connection with unread ones.
- A point read still allocates its value before it reports the work.
- A transaction is applied as a whole, so a put waits for one of the largest from each member.
- The [limit of the index](#a-limit-for-keys-and-leases) protects neither a learner nor a minority with a smaller budget. A full index was not measured together with full shares. Go's maps do not shrink, and the estimate ignores what a lease keeps of detached keys.
- A stalled backup can delay a purge for its minute while the disk is low but not full, because jobs wait for the space of their inputs.
