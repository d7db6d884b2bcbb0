# Cache misses

## Problem

The storm missed 80,000 writes/s. No function of a member was large, but most of the larger ones waited for memory. A profile at 56,000 writes/s, with a million objects:

| Work | Share of a member's CPU | Waits for |
|---|--:|---|
| Rebuilding values | 11% | The dictionary: 59% of the samples of `delta.Apply` were on one load |
| Finding keys | 9% | Leaves, of which all 45 cache lines were touched, and then each slot by itself |
| Reading records, and the value cache | 6% | Each record of a chain in turn |
| Allocation, marking and sweeping | 15% | Spans and new memory. Sampling for a profile that nobody could read took 1% |
| Client sockets, in the kernel | 18% | |
| HTTP/2 headers and protobuf | 8% | The state of a connection that was last used 4 ms ago |

## Roofline

A C loop over 512 MiB on the test host, a virtual machine, in two runs:

| ns | Pages of 4 KiB | Huge pages |
|---|--:|--:|
| A miss that depends on the previous one | 517, 484 | 269, 256 |
| An independent miss | 21, 24 | 12, 17 |
| Reading 2 KB | 793, 660 | 502, 507 |
| Writing 2 KB | 434, 387 | 304, 269 |

So a dependent miss costs about 1,300 cycles, and one that overlaps with others a twentieth of that. Earlier rooflines assumed 100 to 250 ns.

## Changes

- **Huge pages.** Go does not ask for them, and the host grants them only on request. The process now grows its heap at its start, without touching it, and advises that range. One allocation would be cleared as a whole if its first page had been used, so it makes many. An idle member has 13 instead of 8 MB, and starts as fast. The risk is a page fault that waits for the kernel's compaction when the heap grows; that was not measured on a fragmented machine.
- **Prefetch instructions**, in package `cpucache`. The earlier attempts ([1](apply-pipeline.md#what-was-not-kept), [2](processor-limit.md#small-changes)) used loads, which wait. They also left out the dictionary.
- **Whole groups for each worker.** A worker had claimed about 6 keys at a time, too few to overlap much.

## Each change

Five members and the generator on a 32-core virtual machine; 500,000 objects, 72,000 writes/s, steps of 5 s. Each build has the rows above it. Three rounds alternated. The first had 36 to 52% of steal time for the first four builds, which refused most writes, and is left out. The last two had a p99 of 500 and 68 ms in it, with 12 and 4%.

| Change | Commit | Delivery p50, ms | p99, ms | CPU per write of all members, µs |
|---|---|--:|--:|--:|
| None | | 27.6, 16.9 | 156 with refusals, 76 | 272, 270 |
| Huge pages | `856cf48d` | 12.3, 10.8 | 54, 46 | 264, 261 |
| Index searches prefetch only the probed keys, and the slot | `f809a5e2` | 17.4, 11.5 | 74, 58 | 263, 262 |
| Records, chains and dictionary parts of 16 keys | `70df66b2` | 13.1, 11.0 | 62, 47 | 258, 259 |
| Prefetches in the serial step and before sends; no sampling of allocations | `6dd5f4c7`, `919f21fb` | 12.5, 10.8 | 56, 41 | 261, 259 |
| Whole groups for each worker | `f041202b` | 10.5, 10.2 | 47, 39 | 259, 258 |

Only the huge pages are clearly above the noise. The other rows together gain about 15% of the p99, and the index search alone gains nothing measurable at this size. In profiles of a busy host, preparation fell from 24 to 17% of a member, and a proposer's read of the base from 7.5 to 4.8%; the second profile had fewer objects.

We expected a fifth less CPU per write, and got 4 to 7%. The host was about 80% busy with every build. Presumably a saving shortens the queues, so batches shrink and the wake-ups take it back. [The scorecard](scorecard.md#the-main-job-with-huge-pages-and-prefetches) has the runs at full size.

## What still limits the storm

At 80,000 writes/s the members take 246 µs per write and the generator 86, and the host is 84% busy, which no run has exceeded by more than a point. At 64,000/s, which is held, a write takes 390 µs in all. At those batch sizes the target needs a fifth less.

| Remaining work | Share of a member's CPU | Floor, or why it stays |
|---|--:|---|
| Client sockets, in the kernel | 19% | 28 KB of events per write, and a read and a write for each request on 300 connections |
| Scheduler and `sysmon` | 7% | Follows those system calls |
| Allocation, marking and sweeping | 14% | Half of the bytes are the two values of an event. Reusing them needs reference counts through feeds and socket queues. Not built |
| HTTP/2 headers and protobuf | 8% | About 4% if the usual Txn were decoded in place. Not built |

`GOMAXPROCS=10` instead of 6 changed nothing: at 80,000/s the one pair without steal time had 172 against 188 ms.
