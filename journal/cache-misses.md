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
