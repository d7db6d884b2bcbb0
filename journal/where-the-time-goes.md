# Where the time goes, on one host

The storm at full size: five members and the generator on an otherwise idle 32-core virtual machine, 2 million objects, 500 streams, real syncs, steps of 6 s. The code is that of `5cd31603`. [Another entry](where-the-time-goes-across-machines.md) has many machines. No speed change came of this: none won its measurement.

## Method

`revbench --stages` prints [each member's stages](../docs/metrics.md#stages-of-a-write) and its use of time. Quantiles of stages do not add up, and cannot say what a slow delivery waited for. So a throwaway build also logged the times of every 32nd to 128th revision in all six processes, on the host's one clock, and a script joined them for each delivery. Its p99 agrees with revbench's within 6%, except in one step with 18% of steal time and refusals.

The stage metrics cost nothing that we can measure. Three alternating runs with 200,000 objects:

| | p99 at 8,000/s, ms | µs per write | p99 at 56,000/s, ms | µs per write |
|---|---|---|---|---|
| Without | 4.6, 4.2, 4.4 | 223, 232, 228 | 17.9, 16.9, 16.9 | 70, 69, 71 |
| With | 4.4, 4.4, 4.2 | 233, 233, 233 | 17.4, 16.9, 15.9 | 69, 70, 71 |

## The time and its limit

| | Measured | Limit | Ratio |
|---|--:|--:|--:|
| Median delivery at 8,000 writes/s | 2.4 ms | 0.6 ms | 4 |
| Processor time per write at 72,000/s, all processes | 340 µs | 61 µs | 5.6 |

The latency's limit is six hops, one sync and 20 µs of work. In C on the same host, a hop between two processors takes 45 µs, and a sync with five writers 0.30 ms. Our hops take 0.2 ms, and the sync 0.7 ms with its acknowledgement and the wait for the previous sync.

Processor time is from a profile of the whole host, with a million objects:

| µs per write, in all processes | Measured | Limit | Counted as |
|---|--:|--:|---|
| Clients' sockets, both ends | 85 | 31 | A request and a response, at 8.6 µs for a `write` and a `read`; 28 KB of events, at 16 µs per 64 KB; a send every 10 ms on each stream |
| Preparing, applying and publishing | 76 | 18 | On five members: three [cache misses](cache-misses.md#roofline), two values and a record |
| Decoding the request, and encoding its command | 51 | 7 | Headers, the base and a delta |
| The remainder of the generator | 46 | 2 | One value, and hashes of 28 KB |
| Scheduler, collector and maintenance | 35 | 0 | |
| Encoding events and responses | 27 | 1 | One copy of 28 KB |
| Raft, log and peers | 20 | 2 | 500 entries a second |

## All runs

Delivery p99 in ms, with the steal time in percent. A † marks refusals. The tables below show the last run.

| Run | 8,000/s | 40,000/s | 64,000/s | 80,000/s |
|---|--:|--:|--:|--:|
| The first on a new machine | 13.1 (6) | 76 (23) | 311† (17) | 426† (18) |
| The second there | 5.5 (1) | 26 (19) | 135 (15) | 225† (13) |
| The first on another | 11.5 (0) | 24 (2) | 47 (2) | 193† (1) |
| On a third, after [writing to its memory](#why-the-last-were-last) | 4.6 (0) | 11.5 (1) | 45 (1) | 135 (1) |

## A delivery, stage by stage

Means in ms: of the deliveries between p45 and p55, and of the slowest 1%. Plain is `large-cluster-plain` with 2% of its objects, at 29,000 writes/s for 50 s.

| Stage ends when | 8,000/s | 40,000/s | 64,000/s | 80,000/s | Plain |
|---|--:|--:|--:|--:|--:|
| 1. The generator sends | 0.07, 0.2 | 0.12, 0.3 | 0.21, 1.2 | 0.4, 4.0 | 0.14, 0.4 |
| 2. The member has a command | 0.21, 0.7 | 0.21, 0.5 | 0.45, 1.6 | 1.3, 4.5 | 0.29, 0.8 |
| 3. It is admitted and forwarded | 0.01, 0.2 | 0.10, 0.5 | 0.62, 0.9 | 1.0, 5.8 | 0.21, 0.4 |
| 4. The leader appends it | 0.40, 0.8 | 0.58, 1.1 | 1.16, 2.4 | 2.2, 3.2 | 1.08, 1.6 |
| 5. A majority has received it | 0.21, 0.2 | 0.23, 0.3 | 0.35, 0.6 | 1.1, 2.2 | 0.28, 0.3 |
| 6. It is synced, acknowledged and committed | **0.72, 1.0** | 0.94, 1.3 | 1.74, 2.7 | 4.0, 4.9 | **1.30**, 1.4 |
| 7. The watcher's member knows that | 0.20, 0.4 | 0.24, 0.6 | 0.42, 3.4 | 1.2, 6.7 | 0.25, 0.6 |
| 8. Its apply step starts | 0.08, 0.5 | 0.16, 0.8 | 0.56, **14.2** | **5.7**, 23.8 | 0.21, **8.0** |
| 9. It is applied and published | 0.17, 0.8 | 0.34, 1.5 | 0.99, 3.9 | 2.8, 4.4 | 0.37, 3.0 |
| 10. The stream takes it | 0.05, 0.2 | **1.92, 4.3** | **2.19**, 9.5 | 5.3, **76.4** | 0.20, 1.5 |
| 11. It is encoded, sent and read | 0.23, 0.9 | 0.49, 2.2 | 1.25, 13.0 | 5.4, 17.6 | 0.49, 2.1 |
| **Total** | 2.4, 5.8 | 5.3, 13 | 9.9, 53 | 30, 154 | 4.8, 20 |

## Half, 90% and the last

Time from a write's start in ms, until the third, fourth and fifth member, or until half, 90% and all of its streams. These are medians over the writes; the p99 of the last follows.

| Phase | 8,000/s | 40,000/s | 64,000/s | 80,000/s | Plain |
|---|---|---|---|---|---|
| Entry received | 0.9, 0.9, 1.1; 2.5 | 1.1, 1.2, 1.3; 4.4 | 2.5, 2.8, 3.6; 17 | 4.2, 5.0, 7.5; 67 | 1.9, 2.0, 2.2; 6.9 |
| Durable | 1.5, 1.6, 1.8; 4.1 | 1.9, 2.0, 2.4; 6.4 | 3.9, 4.7, 6.7; 27 | 6.8, 9.0, 15; 78 | 2.7, 2.9, 3.5; 9.2 |
| Commit known | 1.8, 1.9, 2.0; 3.6 | 2.3, 2.3, 2.5; 5.9 | 4.5, 4.8, 5.7; 19 | 8.4, 9.1, 12; 71 | 3.4, 3.5, 3.8; 9.0 |
| Applied | 2.0, 2.1, 2.4; 5.0 | 2.6, 2.8, 3.2; 10 | 5.9, 7.0, 11; 43 | 16, 23, 41; 110 | 4.0, 4.2, 4.9; 16 |
| Delivered | 2.3, 2.7, 2.9; 6.0 | 5.0, 7.6, 8.5; 16 | 9.2, 15, 17; 60 | 26, 60, 72; 182 | 4.6, 6.0, 6.0; 19 |

## Computing, sending, disk and waiting

Percent of the time of the fastest 90% of the deliveries, by the numbers of the stages:

| | 8,000/s | 40,000/s | 64,000/s | 80,000/s | Plain |
|---|--:|--:|--:|--:|--:|
| Sending, with its encoding and wake-ups (1, 2, 5, 7, 11) | 39 | 24 | 28 | 27 | 30 |
| Disk, and one hop (6) | 31 | 18 | 17 | 12 | 27 |
| Applying (9) | 7 | 6 | 10 | 8 | 8 |
| Waiting for the next entry, and one hop (3, 4) | 17 | 12 | 17 | 10 | 26 |
| Waiting for the apply step (8) | 3 | 3 | 7 | 23 | 5 |
| Waiting for the stream's next send (10) | 2 | 36 | 20 | 21 | 4 |

Percent of the time of the leader and of one follower. The first three rows are sums over threads. The other followers are within a tenth in the runs that printed them. Plain is a run of 15 s.

| | 8,000/s | 40,000/s | 64,000/s | 80,000/s | Plain |
|---|--:|--:|--:|--:|--:|
| Computing outside the kernel | 98, 72 | 257, 218 | 300, 277 | 326, 304 | 344, 220 |
| In the kernel, mostly for sockets | 101, 63 | 131, 103 | 102, 88 | 95, 85 | 154, 86 |
| Runnable, waiting for a processor | 107, 76 | 87, 88 | 203, 226 | 273, 295 | 64, 89 |
| The log is being written or synced | 70, 64 | 71, 65 | 60, 54 | 55, 47 | 60, 53 |
| The apply step runs | 28, 25 | 34, 33 | 47, 50 | 66, 71 | 36, 29 |
| The host is busy | 30 | 69 | 80 | 84 | 69 |

## Why the last were last

- **No member is slower.** Each follower was the last to apply 15 to 27% of the writes, and the leader 7 to 9%.
- **A garbage collection.** At 64,000/s, 67% of the slowest 1% met one on the watcher's member, against 11% of all deliveries. A member collects twice a second, and marks for 25 to 90 ms. Meanwhile stages 8 and 9 take 9 instead of 2 ms at 58,000/s.
- **More work.** At 80,000/s, 92% of the slowest 1% belong to the five streams on all keys, which have half of the deliveries. The generator reads them in turn with hundreds of other sockets, and their flow control windows probably fill.
- **Memory that the virtual machine has never used.** The first write to a huge page takes 5.0 ms there, and 0.17 ms if another process has used it before. That fits the first run on each machine being the worst. In Plain, 10 of 30 seconds had a p99 of 25 ms or more on a new machine, with 5% of steal time, and 1 of 30 in each of two runs after we had written to 112 GB of its memory. Warm a virtual machine before a benchmark.
- **The shared disk.** In one run of 72 s at 58,000/s, stage 6 rose to 50 to 150 ms in three periods, and 1.6% of the writes were refused. Two other runs at that rate, of 36 and 50 s, had no refusal and a p99 of 41 and 18 ms.
- **[A new dictionary](#the-slow-second-of-plain).** Plain has a slow second 30 s after its start, in all four runs that long: a p99 of 47, 41, 81 and 37 ms. The time is in stages 8 and 9, and no sync took over 9 ms in the run that printed them.

## The slow second of Plain

Storage trains a new dictionary after each 512 MiB of records. Plain with 200,000 objects reaches that at revision 884,000 to 895,000, after 30 s, and every member at the same revision. The apply step and the prepare goroutines then [rebuilt the dictionary's index in turns](bugs/dictionary-index-rebuilt-repeatedly.md), under one mutex. In one trace, two apply steps took 32 ms, of which seven builds took 21 and the training 2.

The host was busy, so a throwaway build logged the thread CPU time of each apply step, training, index build and lease expiry. For the table it trained after every file. These are three alternating runs of three members, with 50,000 objects, 29,000 writes/s, no lists and no expiry. Each has 36 samples: 12 new dictionaries on each member.

| For each new dictionary, mean (maximum) | One cached index | Two |
|---|---|---|
| Index builds | 3.9 (13), 4.8 (19), 3.9 (11) | 1 (1) in each run |
| Their CPU time, during which no full value is encoded, ms | 12 (41), 16 (84), 13 (27) | 3.3 (7.9), 4.0 (12), 3.5 (9.3) |
| CPU time of the one apply step that trains, ms | 5.3 (21), 6.5 (22), 6.6 (20) | 5.3 (15), 5.6 (15), 5.6 (13) |

The step that trains gains little, because most builds ran on prepare goroutines, for which the following steps waited. With the real period and workload, the p99 of second 30 was 33 ms before and 13 ms after, in one run each. The next pair of runs met a saturated host, with refusals: 63 and 143 ms. With the fix, five members on a quiet host had a worst second of 28, 18 and 20 ms in three runs of 32 s. They did not alternate with the earlier build.

The other suspects:

- **The training** takes 2 ms. It and the one remaining build are still on the write path.
- **Lease expiry** begins at second 19. Four times a second, a lease of about 1,500 Events takes 6 ms and at most 11. That is steady, and the same limit as [a large deletion](#difficult-traffic).
- **The list of all Pods** starts every 6 s, also at second 30. Most raised the p99 of a second from about 10 to between 15 and 25 ms. Second 19, where a list ends and the first lease expires, had 47 and 34 ms in the first pair of runs. No single apply step explains that, and its cause is not established.

## What was tried

Commit `ecb7aa5d` holds the tracer and these variants. Variants switched every 3 s within a run at full size, which gives each the same steal time. Delivery p50 and p99 in ms, from two to four periods each. The disk's stalls are marked ‡.

| Variant | Guess | 58,000/s | 72,000/s |
|---|---|---|---|
| Unchanged | | 9.6, 51 | 21, 93 |
| Forced collections, far below the heap's goal | Assists stall the apply step | 8.5, 102‡ | 22, 122 |
| No pause after a send of 20 events | Large sends gain nothing from merging | 7.6, 25 | 23, 228 |
| Calls always stay inline | The fallback to goroutines counts preemption as disk time, and adds work in an overload | 8.8, 27 | 22, 218 |
| `GOMAXPROCS=5` instead of 7 | Fewer threads wait for a processor | 8.7, 258‡ | 26, 124 |
| `GOMAXPROCS=12` | Fewer goroutines wait for a thread | 8.9, 86‡ | 29, 120 |
| Turns of 512 KB | A busy stream waits for the hub's mutex | 11, 42 | 24, 123 |
| The forced collections, no pause and inline calls together | | 8.2, 30 | 27, 130 |

Forced collections removed most assists, but not the delay: the wait for the apply step rose alike in both. Only the missing pause looked like a gain, so it had a run of its own, with six or seven periods a cell:

| p50; p99 (its range over the periods) | 40,000/s | 58,000/s | 72,000/s |
|---|---|---|---|
| Unchanged | 6.3; 17 (11–25) | 9.2; 44 (25–64) | 26; 137 (59–205) |
| No pause | 5.6; 13 (12–15) | 9.4; 38 (23–49) | 24; 148 (72–179) |

That is within the noise, and was left out. With a reader of its own in the generator for each stream on all keys, stage 11 of the slowest 1% took 3 ms at 72,000/s, against 22 in the previous run. But the p99 at 80,000/s, with 300,000 objects, was 102, 139 and 100 ms against 96, 129 and 311, because the writes themselves take that long.

## Difficult traffic

clientv3 added each load for 5 s to the storm at 40,000/s, in one run. A watcher on one member checked every version and previous value. No answer was wrong, and nothing was refused.

| Added load | Its rate | The storm's p99, ms | Its slowest 1% waits for |
|---|---|--:|---|
| None | | 13 | |
| 100 callers put one key of 2 KB | 15,100/s | 15 | |
| 100 callers read and compare-and-swap one key | 8,800/s, of which 165 succeed | 18 | |
| Five callers read pages of 10,000 objects | 45/s | 28 | No single stage |
| Txns of 128 incompressible values, 1.3 MB | 16/s | 34 | The disk, 12 ms; the client, 14 ms |
| **51,200 keys are created, and deleted by one call** | Every 1.5 s | **104** | The apply step, 102 ms |

A revision is applied as a whole, so a large deletion delays every write on every member, by about 2 µs a key. Bursts and a storm on a single resource were not measured this way.

## What stands in the way

At 80,000 writes/s the host is out of processors. A member has three runnable threads waiting beside four that run, and every stage takes about three times as long or more as at 40,000/s. No serial stage is full: the apply step runs 71% of the time, and the log 55%. The p99 stays below 50 ms up to about 64,000/s, with 398 µs per write and 80% of the host. So the target needs a fifth less work at those batch sizes, and no scheduling variant above can replace that.

The work is spread: no row of the profile exceeds a quarter, and the generator has a quarter of the total. The largest gaps that the product owns are the values that each of five members rebuilds (58 µs above the limit), and the path from a request to its command (44 µs). The collector sets the tail below that rate.

At 8,000/s the gap is waiting. Each of six hops wakes a thread, which takes 0.2 ms against 0.045 in C, and a write waits for the next entry and for the sync in progress.
