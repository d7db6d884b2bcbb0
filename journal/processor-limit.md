# Headroom at 40,000 writes/s: processors and garbage collection

The processor limit below was deleted in favor of `GOMAXPROCS` and [one admission controller](admission.md).

## Problem

The storm held 40,000 writes/s only on a quiet host. Each core that another process used added about 25 ms to the delivery p99 at 46,000 writes/s. The host's kernel leaves 5 to 7 of its 32 processors idle even with 70 runnable threads, so five members and the generator can use about 25 cores, not 32: 625 µs per write at 40,000 writes/s, of which they needed all.

A profile of the whole host with `perf`, at 40,000 writes/s. The generator took 18% of the CPU and the members the rest:

| Work | Share of a member's CPU |
|---|--:|
| gRPC's connection writers and readers | 19% and 8% |
| Txn handlers, and growing their stacks | 17% and 2% |
| Apply goroutine, and its workers | 14% and 10% |
| Go's scheduler | 13% |
| Watch streams | 7% |
| Consensus, log and transport | 6% |
| Marking and sweeping in the background | 3% |

A write allocates 8.6 KB on each member, half of it for the old and the new value. Watch encoding does not copy them.

## Method

Other work used 0 to 10 cores of the host, so variants were switched inside one run, in random order every 2 or 3 s, and that load was recorded for each step. Unless stated, figures are medians of three to five steps with 300,000 objects at 46,000 writes/s. CPU per write is a poor measure near saturation, because a backlog makes batches larger: a member that was 200 ms behind needed only 67 µs. Small changes are therefore given as shares of a profile.

## Fewer processors

| `GOMAXPROCS` | Delivery p99 of each step, ms | µs per write | A second run | µs per write |
|--:|---|--:|---|--:|
| 32 | 80, 86, 129 | 93 | 70, 70, 88 | 100 |
| 16 | 53, 78, 119 | 88 | | |
| 12 | 50, 51, 86 | 88 | | |
| **8** | 68, 47, 60 | 87 | 34, 42, 46 | 89 |
| 6 | 44, 57, 50 | 83 | | |
| 5, each member pinned to its own 6 cores | | | 30, 40, 34 | 79 |

[write-path.md](write-path.md) had seen this gain and left it to the operator, because a fixed limit wastes a large machine. A member now sets 8 after a second in which it kept at most 6 cores busy, and returns to all cores after one sample of 0.1 s above that. Major page faults count as busy time, because they block a processor too. The price is that a sudden heavy load runs on 8 cores for up to 0.2 s.

A limit of 6 had a p99 that was 9 to 17 ms lower in four runs. We kept 8: a member needs 4 cores at capacity, so 6 leaves no room for a threshold between "busy" and "limited", and it would also act on 8-core machines, which we did not measure. Pinning is a property of a deployment, and the benchmark does not do it.

| Other loads | All processors | With the limit |
|---|---|---|
| storm at 8,000/s: p99, ms (seven steps) | 4.7 | 4.2 |
| broadcast at 8,000/s and 10,000/s: p99, ms | 44 and 100 | 24 and 68 |
| The same, the step with the least other load | 18 and 21 | 15 and 22 |
| `WatchBatches` at 8,000/s: p99 of each step, ms | 74, 72, 58 | 70, 129, 68 |
| A watcher 400,000 events behind, s (one run) | 1.8 | 1.7 |
| A list of 200,000 objects, s (one run) | 0.70 | 0.59 |

## A collection stalls the member

With the limit, the slowest write in each 25 ms took 6 to 15 ms, except when any member was collecting garbage: then 25 to 55 ms. We first suspected the idle mark workers. An execution trace showed assists instead. Each goroutine that allocates during the mark phase must scan a minimum amount, and a member starts 8,000 goroutines a second, so nearly all processors mark until the phase ends. The stall is thus proportional to the work of marking. That is probably why a higher `GOGC` never helped: it makes stalls rarer, but not rarer than 1% of the time.

| Change, with 2 million objects at 42,000 writes/s | CPU per mark phase, ms | Kept |
|---|--:|---|
| Index leaves of 64 keys (two members) | 109 | |
| **128 keys** (two members of the same run) | 84 | Yes. An insertion takes 9.0 instead of 8.5 µs, and allocates 8 instead of 5 KB |
| 256 keys (one member) | 64 | No. An insertion takes 11.4 µs and 19 KB |
| **Only ranges with at least 8 watchers keep their events' encodings**; other responses encode into two allocations | About a fifth less | Yes. It also saves about 3 µs per write |
| 32 instead of 64 MiB of recent events | A further tenth less | No. At capacity they would cover only 160 ms |

The steps of that run differed too much in other load to show these changes in the p99 one by one.

## Small changes

| Change | Share of a member's CPU, before and after | Kept |
|---|---|---|
| The proposer's read of the base value uses and fills the writer's cache | Rebuilding values: 17.3%, 14.8% | Yes |
| A KV handler grows its stack before the protobuf decoder recurses | 2.2%, and 0.9 to 1.8% in four profiles | Yes |
| A record takes its key prefix from its predecessor | The serial step: 3.4%, and 2.5 to 3.1% | Yes |
| Touching the delta chains of 8 keys together | 14.8%, and 12.0% plus 2.6% for touching | No |

No gain in the p99 was distinguishable for: runs of up to 320 KiB in a backlog (92 against 70 ms, and 58 against 60); a send delay of up to 20 ms (86 against 70, and 53 against 59); socket writes that bypass the runtime's system call accounting (54 against 59); and four instead of eight workers (47 against 59, in a range of 37 to 82). `SCHED_BATCH` raised the median write from 12 to 46 ms. `GOGC=1000` raised the p99 to 180 ms, probably through page faults. Letting the generator's senders sleep at least 0.5 ms saved 5% of its CPU, but changes the arrival process.

Recycling the buffers of values was not built. Allocating them is 2% of the CPU, it would make collections only half as frequent, and watchers, responses and the cache all retain them.

## Preparing an entry before it commits

The apply goroutine is busy for 70 to 80% of the time, and does two fifths of the preparation itself, because its workers queue behind the streams that the previous run woke. Commit 601e9ff starts a goroutine for each appended entry, which decodes it and loads its keys from a view; apply adopts the results whose keys have not changed.

| Load | Apply is busy | Median write, ms | Delivery p99, ms | µs per write |
|---|---|---|---|---|
| 1 million objects, 46,000/s: without, with | 77%, 43% | 13.1, 9.5 | 68, 57 | 84, 82 |
| 2 million objects, 42,000/s, 4.5 cores of other load | 75%, 49% | 16.1, 15.8 | 67, 71 | 87, 86 |

The idle processors stayed idle. It was removed, because 300 lines of concurrent code are too many for a gain that did not repeat. It is the next step for a member with a large machine of its own, where apply and not the CPU is the limit.

## Result

Commit c8980d8 against e813e8b: separate runs in alternating order, 300,000 objects, steps of 3 s. Other load probably disturbed the third old run and the first step of the first new one.

| Writes/s | Delivery p99 before, ms | After | µs per write before | After |
|--:|---|---|---|---|
| 8,000 | 7.3, 5.4, 11.8 | 10.2, 4.1, 4.0 | 333, 341, 284 | 320, 330, 347 |
| 40,000 | 24, 25, 119 | 17, 17, 17 | 111, 113, 89 | 106, 107, 106 |
| 48,000 | 46, 52, 246 | 22, 26, 25 | 93, 96, 80 | 88, 88, 87 |

With 2 million objects, one run of commit 75fc5fc had a p99 of 4.0 ms at 8,000 writes/s, 26 ms at 40,000 and 94 ms at 48,000.
