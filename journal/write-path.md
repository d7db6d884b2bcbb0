# Tuning the write path

## The roofline

One write crosses six hops (client, follower, leader, followers, leader, follower, watcher) and one log sync. On the test host a loopback hop with its wake-up takes about 30 µs ([peer-transport.md](peer-transport.md)) and a sync 0.4 to 0.5 ms with five writers. A write also waits for half of the sync in progress on average, so the floor is about 0.9 ms. We measure a median of 1.9 to 2.9 ms at 8,000 writes/s, which includes the generator's scheduling lag.

Capacity has two limits. At 40,000 writes/s, 32 cores allow 800 µs of CPU per write for five members and the generator; they use about 5 × 115 + 120 = 695 µs, and the kernel's disk and network work comes on top. And apply is serial: 40,000 writes/s allow it 25 µs per write, and it takes 17 to 24 µs on a busy host. Both limits were reached together, and the p99 at 40,000 writes/s swung between 35 ms and several hundred. [apply-step.md](apply-step.md) and [watch-fan-out.md](watch-fan-out.md) describe what moved them; the profile below is from before that.

A profile of one follower at 30,000 writes/s, 200,000 objects:

| Work | Share of CPU |
|---|--:|
| Apply goroutine: index, deltas, publishing | 19% |
| Loading previous values for it, in parallel | 12% |
| Txn handler: gRPC, protobuf, encoding the delta | 19% |
| gRPC's connection writers, mostly `write` calls | 13% |
| gRPC's connection readers | 9% |
| Go's scheduler | 9% |
| Everything else: watch streams, consensus, log, transport, garbage collection | 19% |

No single item is left that is worth more than a few percent, except gRPC's three goroutine hops per message. Replacing grpc-go with our own HTTP/2 server might recover a fifth of the CPU. We did not try it: it is the code that faces the network, and a maintained library is worth more there.

## Each change by itself

`revbench run storm --objects 200000 --rate 8000,40000 --duration 5s` on the otherwise idle 32-core host, with one change reverted at a time, in three alternating rounds. Cells give the delivery p99 in ms of each run.

| Variant | 8,000/s | 40,000/s | CPU per write at 40,000/s on the busiest member, µs |
|---|---|---|--:|
| As shipped (first in each round) | 10.8, 9.2, 7.4 | 459, 82, 238 | 107–116 |
| Whole values in the log, no deltas | 7.3, 7.7, 8.1 | 885, 1,475, 1,475 | 111–116 |
| Followers forward each write at once | 7.8, 8.1, 7.6 | 78, 64, 82 | 121–124 |
| Apply waits for the local sync | 7.2, 7.6, 9.7 | 57, 68, 125 | 113–116 |
| Every acknowledgement is sent | 8.7, 11.0, 8.1 | 60, 76, 96 | 113–116 |
| Four uncommitted entries, not two | 7.2, 7.4, 8.1 | 98, 295, 160 | 113–117 |

The shipped variant looks worse than three of its own reversions, which says that the noise at saturation is as large as most effects. What can be concluded:

- **Deltas in the log are the one clear gain.** The proposer encodes a compare-and-swap against the version that its guard names, and every member stores that delta as it is. That takes decompression and delta encoding off the serial step. At 32,000 writes/s the median fell from 21.5 to 10.0 ms (one run each). We expected the smaller log to improve the sync latency at 8,000 writes/s too; it did not. The first version had no checksum of the value, so a diverged proposer could have made every healthy member store a wrong value or fail. The command now carries one.
- **Coalescing forwards** saves 7% of the leader's CPU. Two earlier pairs of runs at 38,000 writes/s showed a better p99 with it (21 against 28 ms, 31 against 39 ms); these runs do not. It only acts above 24 pending writes, so it adds no hop's delay at moderate load.
- **Applying before the local sync** gains nothing on one healthy disk that all members share. It stays for the member whose own disk stalls, which keeps serving until the leader's in-flight limit is reached.
- **Dropping redundant acknowledgements** has no measurable effect on latency or CPU here.
- **A deeper pipeline** costs 10% more CPU at 8,000 writes/s for about 0.2 ms of median. One uncommitted entry instead of two raised the median at 32,000 writes/s from 10.0 to 13.6 ms (one run).

## Tried and left out

One or two runs each, so only large effects would show.

| Change | Result |
|---|---|
| Profile-guided optimization | CPU per write within the noise (175–178 against 177–179 µs on a saturated 8-core host). Not worth a slower build. |
| `grpc.NumStreamWorkers(256)` | No change in CPU, although stack growth is 1.5% of the profile. |
| `GOGC=150`, `200`, `300` | 100 to 330 MB more memory, and no consistent change in the p99. The heap has few pointers, so marking is 2% of the CPU. At full size the memory would exceed 1 GB. |
| `GOMAXPROCS=8` | 11–14% less CPU near capacity and a p99 of 28 and 39 ms against 38 and 76 ms at 38,000 writes/s, because five processes with 32 threads each spin and collect garbage on each other's cores. It is a poor default for a member with a machine of its own, so it was left to the operator, until [processor-limit.md](processor-limit.md) made it follow the load. |
| No compression of whole values | The p99 on a saturated 8-core host went from 37 to 279 ms. |
| `O_DIRECT` for the log | In a C loop, 470–510 µs per 4 KiB sync against 475–570 µs through small page cache folios. Too little for the alignment rules that it brings. The same test showed that the kernel accounts a whole folio per write, so the process's `write_bytes` overstates what the log writes. |
| Followers broadcast acknowledgements, so that each learns the commit one hop earlier | Not built. It would save one hop of six between machines, for three times the messages on a host where CPU is the limit. |

## What the tail at 8,000 writes/s is made of

The median is 2.6 ms and the p99 is 7 to 14 ms, depending on the hour. An execution trace of the leader and a follower, 10 s at full size, gave these means and outliers:

| Stage | Mean, ms | Outliers |
|---|--:|---|
| Proposal to application, on the leader and on a follower | 2.0 and 2.4 | |
| Log sync, 1,400 to 1,500 a second | 0.46 | 0.6% take over 2 ms, although the device's p99 is 0.5 ms ([background-io.md](background-io.md)) |
| Applying a run of six writes | 0.27 | 3 to 14 ms, several times a second on the follower |
| A runnable goroutine waiting for a thread | 0.01 to 0.14 | 2.5 to 4 ms |
| Garbage collection, every 2.5 s | 9 to 18 | Pauses of 0.2 to 3.3 ms |

The outliers cluster at 3 ms, which is the kernel's time slice, and occur in every stage alike, also in the load generator's timer. They are threads that wait for a processor: `vmstat` shows 25 to 35 runnable threads while 42% of the CPU is idle, because this virtual machine's kernel packs threads onto few processors. Writes near a collection have a p99 of 14.5 ms against 9.0 ms for the rest, and 10.0 ms together, so removing the collector would gain a tenth.

We tried the two remedies that a process has. One run switched variants every 2 s in random order, with 300,000 objects; cells are medians of nine and six steps:

| Variant | p99 at 8,000/s, ms | p99 at 22,000/s, ms | CPU per write at 22,000/s, µs |
|---|--:|--:|--:|
| As shipped | 12.0 | 41.5 | 164 |
| `GOMAXPROCS=8`, so that a collection cannot occupy every processor | 13.6 | 40.5 | 158 |
| A time slice of 0.1 ms through `sched_setattr`, so that a woken thread preempts | 13.1 | 45.6 | 163 |
| Both | 14.6 | 44.0 | 159 |

Neither helps, although three earlier rounds in a fixed order had suggested 15% for the short slice. Huge pages for the heap (`MADV_COLLAPSE`) did not lower the CPU per write either: 118 to 119 µs in one run and 100 to 124 µs in another, on a contended host. Writing to peers from the calling goroutine would save about 18,000 of 46,000 `futex` calls a second and three hand-offs of 0.04 to 0.07 ms; it was not built, because it needs a second path for TLS and for a full socket. A deeper pipeline lowers the median across machines by 1 ms, but not the p99 ([latency-across-machines.md](latency-across-machines.md)).

## Two mistakes that measurements found

A backlog was applied in runs of up to 4 MiB. With deltas that is 10,000 writes, none of which is published before the last is applied: the mean run took 30 ms at 30,000 writes/s. Runs now end at 64 KiB.

A member that was catching up held each request for 100 ms in the hope of becoming ready. That set the write p99 to 111–115 ms whenever a member returned, although the client would have been served elsewhere at once. It now refuses at once. In one run each after that, the write p99 was 18 ms while an empty member returned and still 184 ms while a late one did; [background-io.md](background-io.md) has the remaining causes.
