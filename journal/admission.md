# One admission controller

## Problem

Each missed target had gained its own governor, with its own definition of "busy". Several were fitted to the benchmark, and a review
disabled five without failing a test. Together they still left a write p99 of 2 to 3 s in an overload, and lost short leases in it.

| Mechanism | Its signal | Now |
|---|---|---|
| Processor limiter | CPU time, major faults | Deleted |
| Heap curve | Live heap, allocation rate | Deleted |
| Page prefetch | A repeated stride | Deleted |
| Stack growth | None | Deleted with [grpc-go's server](grpc-server.md) |
| Congestion episodes of the proposal queue | Count and age | The controller's overload |
| Breaker, and its extension by a suspension | A recent refusal; the duration of a yield | The controller's full queue |
| Replay throttle with backlog scaling, and its floors | Scheduler latency, backlog bytes, write rate | The background share, with [one floor](#convergence) |
| Snapshot limit of 1 GiB/s | None | The background share, which backups and long scans now use too |
| Readers' yield | Calls | Stays: without it `TestRetriesAfterPauseDoNotSustainOverload` had 958 timeouts |
| Scan slots, replay slots and sizes, incomplete calls | Counts, bytes | Stay: they bound a resource |
| Expiry pacer | Pending jobs | Stays, see below |
| Send pacer, forward delay, entry batching | Sends, pending proposals | Stay: they form batches and refuse nothing |
| Paced truncation, catch-up pacing, lag monitor, extended election timeouts | Their own | Not changed |

## The signal

The signal is the latency of the member's own writes. The scheduler's latency needs no baseline, but it does not show disks, network or the
other members, and a simulation cannot reproduce it. The price is a baseline, and that a learner or a proxy without writes has no signal.

## What is an overload

A failover, a bulk load and an overload all make a long queue. The old rule told them apart by waiting 1.5 s. At twice the capacity that alone
delays about 4% of a minute's writes beyond 250 ms. The direction tells them apart sooner: while it is served, the queue behind a stall shrinks, that of a closed
loop is constant, and only an overload's grows. The limit is then Little's law, from the completion rate.

One expectation failed. In the model, 12,000 closed-loop writers are never refused. On three real members they are, as before, probably because they take
longer than one interval to start and drift to the slowest member. Only 2,048 per member are promised.

## The window

Lease renewals overtook writes in the leader's queue, but not in the log. Writes now wait at their proposer instead. Three members on one processor
each, 12,000 writers whose transactions compare about 1,000 keys, leases of 3 s, one run each:

| Version | Surviving leases |
|---|---|
| No window | 0 of 3,000; `a0e6e88` 0 of 300 |
| 1,024 writes (`0b4a3df`) | 181 of 3,000 |
| **The writes of 350 ms** (now 250), from 128 to 1,024 | 300 of 300 |

Holding entries at the leader was rejected by argument: its apply would set the speed of the cluster. The price of the window is that one
member completes at most 1,024 writes per commit latency, and only 128 if that latency stays above 250 ms.

On a busy host that constant queue once took over 7 s, and 5,694 writes timed out without a refusal. A write that is held for 5 s is now refused.

## The queue in the sockets

The first version was far worse than the release on one processor. Writes are now proposed on the connection's reader, so a shortage of
CPU leaves the queue in the sockets and the proposal queue short. `revbench run storm --nodes 1 --objects 20000 --rate 20000`, member at `GOMAXPROCS=1`, busy host:

| Version | Write p50, s | p99, s |
|---|--:|--:|
| `a0e6e88`, three steps | 0.3 to 2.3 | 1.2 to 3.7 |
| Proposal queue only (`0b4a3df`), two runs; the second refused nothing | 1.2, 3.7 | 3.3, 9.4 |
| Yield only every 16,384 writes, so that the readers empty the sockets | 2.8 | 5.0 |
| The same, resuming all readers at once | 5.1 | 8.3 |
| **Count unread calls**, from `SIOCINQ` and each connection's mean call size, three steps | 1.2, 0.27, 0.20 | 3.1, 2.1, 0.51 |

The first two of those steps belong to one run, in which detection took seconds. The sockets were then examined only after a slow yield. Now any delayed reader causes it;
that change was not measured by itself. A backlog in the client, or behind one saturated reader on an otherwise idle member, is still not seen.

At first only arriving calls reduced that count, so after too high an estimate an idle member refused 7 of 8 writes until that many calls had come.
`TestIncompleteCallsAreLimitedWithoutExcludingOtherConnections` showed it in 20 of 41 runs on a busy host. Its estimates reached 470 million, because with a plain listener
the reads bypassed the byte counter. Large values after small calls inflate the estimate too. The count now expires after 1 s.

## Background work

`revbench scenario resume relist burst --objects 200000 --backlog 450000` on an idle 32-core host, one run each. 500 streams resume 490,000 revisions behind.

| Variant | Current after, s | Write p99 before and during, ms | p99.9, ms |
|---|--:|---|--:|
| The replay throttle (`0b4a3df`; this run had the most steal time) | 6.3 | 9.5, 385 | 467 |
| **Background share** | 5.6 | 5.1, 21.5 | 36 |
| One read at a time instead of three | 5.2 | 4.9, 22.0 | 44 |
| No parallel decoding | 6.7 | 4.9, 42.0 | 70 |
| The same, with shared reads of 1 instead of 8 MiB | 6.7 | 5.1, 22.5 | 56 |
| No parallel decoding, one read at a time | 9.4 | 4.6, 10.2 | 45 |

No variant keeps the p99 within twice its baseline and takes under 10 s for a million revisions. The p99.9 hardly follows the rate, so part of the tail is
probably the 500 reconnections, which no share controls.

Expiry keeps its pacer, by argument. It should run at the lowest rate that suffices, in bursts of a few milliseconds, because all members expire the same
file at once. The share allows the highest rate that the mean of 100 ms tolerates, and expiry shares a goroutine with the flush, which must not wait.

## Overload

Five members at `GOMAXPROCS=2`, so that the generator can offer twice their capacity; storm with 100,000 objects on an idle host. The release completes
41,000 to 44,000 writes/s there, and the new code about 50,000. With a tolerance of 350 ms, three runs of 24 s at 100,000/s completed 40,700 to 44,700 a second with
a p99 of 344 to 377 ms. The first second had 520 to 570 ms, and nearly all others 140 to 220. The tolerance is therefore 250 ms.

Then alternating runs at 95,000 writes/s:

| Version | Seconds | Steal time, % | Completed/s | Write p50, ms | p99, ms | Memory, MB |
|---|--:|--:|--:|--:|--:|--:|
| `a0e6e88` | 8 | 7.9 | 28,100 | 385 | 3,801 | 722 |
| `8759121` | 8 | 10.2 | 32,100 | 82 | 1,114 | 457 |
| `a0e6e88` | 8 | 0.2 | 37,900 | 385 | 2,294 | 705 |
| `8759121` | 8 | 0.0 | 38,700 | 72 | 320 | 428 |
| `a0e6e88` | 8 | 0.1 | 39,800 | 336 | 2,425 | 706 |
| `8759121` | 60 | 5.7 | 29,500 | 74 | 213 | 422 |

The latency target is met over a minute. That of 90% of the capacity is not: the earlier runs completed 81 to 89%, and these, on another host whose capacity
was not measured, less. On two processors, reading a refused request competes with apply. A larger target delay, for larger batches, was not tried.

## At full size

One run of `revbench scenario list relist return-empty resume` at `8759121`, with 2 million objects, on a host with steal time:

| Step | Seconds | Write p99 before and during, ms | Memory, MB |
|---|--:|---|--:|
| List, current and past | 12.5, 11.6 | 12.8; 9.2, 7.6 | 707 |
| Relist by three API servers | 9.4 | 5.5, 9.5 | 829 |
| An empty member returns | 4.0 | 7.2, 9.5 | 840 |
| 500 streams resume 1,032,000 revisions behind | 11.3 | 5.2, 287 | 838 |

The next three sections examine these misses. Their runs had a shared host with a load average of 50 to 160, and mostly data in memory. The same run varied by a factor of five, so
only the counts, the profiles and the comparisons within one run are reliable.

## Convergence

Deleting the floor of 1.5 times the write rate was a mistake. The minimum share is a constant, so some write rate exceeds it. In
`TestLaggingClientConvergesWhenWritesExceedTheBackgroundShare` a watcher received 612 events while 1,001 were written. On the saturated host, where steps take longer, the
floor alone set the pace of one resume for a minute.

| Option | Result |
|---|---|
| A higher minimum share | Only moves the rate at which a watcher diverges |
| The old floor | Needs an estimate of the write rate, a schedule and five constants |
| **A deficit in revisions for each cursor; reads are exempt while it is positive** | Needs no clock. At 20,000 writes/s and 200,000 revisions behind, one watcher on everything is current in 3.2 s, and ten in 11.8 s |
| The same, but charging exempt reads | Rejected by argument: each chunk of a snapshot would then wait 250 ms |

One watcher 152,000 revisions behind takes 0.74 and 0.78 s, and 0.63 s with `a0e6e88`. A million would take about 5 s, with no margin.

**Whether 50 watchers only double the write p99 is open, and the evidence is against it.** All runs, with 50,000 objects:

| Version | Write p99 before and during, ms | Host busy before and during, % |
|---|---|---|
| `a0e6e88` | 3.1, 4.9; 16.9, 58.4; 16.1, 7.9 | 47, 69; 92, 86; 92, 70 |
| Share without the floor | 19.5, 44.0; 13.6, 26.1 | 88, 94; 87, 88 |
| Share with the floor | 3.0, 15.9; 2.7, 25.1; 17.4, 53.2 | 61, 82; 60, 84; 81, 88 |

Other processes caused part of each rise in the last row. But about 60% of the reads were exempt, and those start at once, so fewer watchers may join them than under the old schedule.
An idle host confirmed the miss, and [a guaranteed slot](watch-catch-up.md#a-guaranteed-slot) replaced the exemption.

## The resume

The generator caused most of the write p99. It read the responses to writes on the same four epoll threads as the resumed streams, which receive up to 2 GB/s. Those streams now have their own.
The members' figures are from `revstore_proposal_duration_seconds`, which omits the wait in their sockets. One run each:

| Generator | Its write p99 before and during, ms | Proposals above 16, 32 and 64 ms, % |
|---|---|---|
| Shared threads | 15, 113 | 1.5, 0.07, 0 |
| Separate threads, host saturated | 17, 86 | 24, 5.3, 0.6 |
| Separate threads, host quieter, 151,000 revisions | 2.8, 9.2 (`a0e6e88`: 3.0, 11.5) | Not recorded |

So the p99 still triples. That last run took 3.6 s (`a0e6e88`: 3.0 s). In the first two seconds of a resume, the CPU time of replay divides thus:

| Part | % |
|---|--:|
| Loading events, mostly cache misses and copies along delta chains | 59 |
| Building key orders, which was the first guess | 13 |
| Searching key orders | 5 |
| Finding the addresses of revisions | 4 |
| Encoding | 4 |

Each member rebuilds every value once for its resource's stream and once for its stream on everything. No small change removes that.

Fifty caches on everything (`resume --workload broadcast --streams 50 --watch-cache`), 191,000 revisions behind, were not current after 20 s. The generator used 7.5 cores and
was already 8 s late before the interruption; each member used 0.2 cores for these streams. That target needs separate client machines.

## The list

The memory budget and the scan meter are not among the 50 costliest functions of a page: 75% is loading versions, and 12% encoding. Clusters that ran at the same time:

| Version | Median list of 100,000 objects, s | Of 50,000, s | Median page through clientv3 in those two runs, ms |
|---|--:|--:|---|
| `a0e6e88` | 2.09 | 0.63 | 11.7, 17.2 |
| `a0e6e88` without its prefetch | | 0.71 | not run, 17.3 |
| Now | 2.51 | 0.73 | 11.6, 21.3 |

The difference of 16 to 20% is about that of the prefetch, and would turn 7.9 to 8.6 s into 9.2 to 10.3 s. No other cause was found. Two runs in succession had differed by a factor
of three, so the 12.5 s above, beside a write p99 of 12.8 ms before the list, probably measured its host.

## What the deletions cost

| Deletion | Cost |
|---|---|
| Processor limiter | None where a member has its own cgroup or machine. revbench and `revstore dev` divide the cores through `GOMAXPROCS` |
| Heap curve | The heap grows to twice its live size unless the memory budget is lower: 840 MB above. A full window was not measured |
| Page prefetch | It had gained [230 to 510 µs a page](lists-and-shapes.md#prefetching-pages), or 1 to 2 s of a full list. The list above is 5 to 6 s slower than the release was on another host; [side by side](#the-list) it is a fifth slower |

## Delivery in a long overload

At full size on one 32-core host, `90a58aa` completed 77,000 of 112,000 writes/s for a minute. The delivery p99 was 61 s, a member reached 1.4 GB, and there was one election.

The reproduction had 100,000 objects, with five members and the generator pinned to 12 cores of a busy host, and 20 s at 48,000 writes/s. Each figure is one run:

| Version | Generator's poll loops | Completed/s | Write p99, s | Delivery p99, s | Delivery p99 in the next 2 s, s | Memory, MB |
|---|---|--:|--:|--:|--:|--:|
| `a0e6e88` | 2 | 13,300 | 4.7 | 10.0 | 4.3 | 685 |
| `90a58aa` | 2 | 22,800 | 0.64 | 13.9 | 6.3 | 451 |
| With exempt reads | 2 | 38,600, 23,200, 23,200 | 0.38, 0.67, 0.70 | 3.6, 6.6, 6.9 | 1.3, 3.9, 3.5 | 474, 466, 470 |
| `90a58aa` | 2, on separate cores | 36,700 | 0.29 | 0.29 | 0.08 | 445 |
| With exempt reads | 2, on separate cores | 27,600 | 1.6 | 1.6 | 0.05 | 538 |
| `a0e6e88` | 4 | 23,300 | 2.9 | 3.0 | 0.34 | 590 |
| `90a58aa` | 4 | 25,500 | 0.36 | 0.42 | 0.06 | 432 |
| With exempt reads | 4 | 27,500, 24,700 | 0.45, 0.57 | 0.69, 0.84 | 0.07, 0.09 | 446, 429 |

Four or five streams lagged persistently, at most one per member. Their reads covered about 930 revisions per 2 MiB, so they were the streams on everything. There were two causes:

- **The generator's readers.** revbench sized its poll loops for `--capacity`, although the step offers twice that rate. A saturated loop empties the sockets of narrow streams in
  each round, but takes at most 2 MiB from any socket, so the whole deficit falls on the streams on everything. Up to 4 MB waited unread in one socket of the generator. A member spent
  21 ms on a read from storage, and then 20 ms waiting to queue it. revbench now sizes the loops for the offered rate: 4 in place of 2 here, and 10 in place of 5 at full size.
- **The background share.** Once such a stream was behind the recent events, `90a58aa` made 7 to 9 reads a second for it, a third of the write rate. With
  [exempt reads](#convergence) a member made 28 to 49 in the first run, and delayed none.

Apply lag was not a cause: no sample had more than 115 committed entries unapplied. Slowing the writes to the delivery rate was rejected, because a slow client could then slow all writes.

At 112,000 writes/s on the same 12 cores, over four times the completed rate, the generator itself is 2.3 s late and leaves 8 to 26 MB per member unread. The delivery p99 is then 23 s after 30 s.
So delivery under overload is a property of the server only if the generator has processors to spare. The full-size run was not repeated.

The election and the 1.4 GB were [reproduced only later](overload-tail.md): none of these 13 runs had an election, and the new code stayed below 550 MB. Only `a0e6e88` suspected its leader, twice in one run. To classify a
recurrence, pass `--keep-data`: a follower logs `leader is silent` before it campaigns on a timeout, whereas a leader that transfers because of its apply lag logs `this member has fallen behind the others`.

## The parameters

A member has as many of its writes in the log as it applies in 250 ms: from 128 to 1,024, and at most about 4 MiB. Between distant members both upper limits grow by the writes of 1.5 times the round trips that a write needs, up to eightfold, and so does the count of 2,048 pending writes that marks an overload. Further writes wait on that member, so a lease renewal never finds a long backlog in the log. A write that has waited there for 5 s gets `too many requests`. A write whose caller has canceled or disconnected is not sent to the leader, nor sent again.

A write bypasses the waiting ones, and is not refused for them, if its connection has at most a quarter as much pending as the connection of the average pending write. Each 4 KiB counts as one more write, also of a value above 16 KiB that is sent as a delta. The same holds for lease renewals. Such writes take up to half of the window, and at most 512 of them are pending. So a flood delays another connection's writes only by what is already in the log, and equally busy connections are served in order. A proxy is one connection, and a flood of one of its clients [affects the others](../docs/known-issues.md).

A write below 2 KiB, such as that of a Node Lease, gets the same treatment while writes of 4 KiB and more have most of the pending bytes, whichever connection sends them. Both kinds together fill up to seven eighths of the window that way. Further small writes wait ahead of the large ones, and an overloaded member refuses them only once they have most of the pending and of the recent bytes. Records below 2 KiB also overtake the larger ones that wait on the leader, in up to half of each entry.

Background work is charged its running time, and 1 ms for each MB that it sends. Its *share* is the time that it may use per second. The share falls while the queueing delay is above half of the base latency, as far as 0.25 s, and rises otherwise. While lagging watchers still need more than 10 GB, that threshold shrinks in proportion, down to an eighth. A snapshot or a backup alone gets at least 250 MB/s. A server without writes of its own does not slow background work.

A lagging watcher or delta stream that reads fewer than 1.5 revisions per written revision is exempt from the share, so that it becomes current at any write rate that the client and the processors can follow.

The expiry of history has its own pace: the lowest rate that keeps up with the writes.
