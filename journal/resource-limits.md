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

## What remains

- The pause is a check, not a reservation. Streams that already wait for a read from storage still build their message, and one heap had 107 MB in parts of large revisions. It also delays healthy watches that share a connection with unread ones.
- A point read still allocates its value before it reports the work.
- At ten times the clients, reads wait as long as writes. A member got 0.7 processors, and apply was 12% of that. The proposal queue is also not fair between clients that send only ordinary writes.
- **The test does not pass reliably at that size.** The well-behaved client failed in five of the last eleven runs, which ran three at a time: its read got `too many requests` in three, its watch ended as compacted in two, and its put timed out in one. The causes are unknown. Candidates for the read are that all forwarded calls share one connection's quota on the other member, and that canceled reads stay in the read index queue.
- A transaction is applied as a whole, so a put waits for one of the largest from each member.
- Deltas against large values cost the apply step more than their estimate.
- Watchers and their keys are not charged.
