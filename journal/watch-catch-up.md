# Lagging watchers

## Problem

A cursor that has left its feed reads storage. One watcher a million events behind must be current in 5 s. Hundreds of them are the normal case after a failover, and must neither exhaust memory nor starve writes.

## Memory

A semaphore on bytes would let streams that stop reading hold the whole budget and block all others forever. So the budget never blocks: it sets the *size* of a read, a sixteenth of what remains, from 2 MiB down to 32 KiB. A buffer is counted until gRPC frees it, through `mem.BufferPool`. Each stream also lists its buffers, and releases them when it closes, because we could not rely on gRPC to free the queue of a broken connection.

## A failure: 500 streams that never caught up

The first version gave each watcher its own scan, and passed every property test. On 4-core machines at 8,000 writes/s, a partition of 6 s left 500 streams 10 s behind on one member, and they were still behind 5 minutes later. There were three causes.

| Cause | Evidence | Change |
|---|---|---|
| Each watcher of 1% of the keys parsed the whole log | Parsing records was 80% of the replaying goroutines' time | A key order for each 1 MiB of log, built on first use, 4 bytes per event. 100 narrow replays of 20,000 events make 90,000 file reads |
| Each value was decoded once per watcher, ten times in all | With key orders alone they still did not catch up in 25 s, and decoding delta chains had become most of the cost | Watchers of one range that wait for a read slot share the next read. It starts at their lowest cursor, so they converge |
| A read ended at the feed's oldest revision. Under load that had moved on by the next turn, so a watcher trailed it forever | Found by reading the code. The model test missed it, because it checks completeness after the writes stop | A read continues to the current revision. A test counts reads under continuous writes |

The last two changes were made together, so their separate gains are unknown. With both, that experiment (one member, `GOMAXPROCS=4`, 87,000 revisions behind, beside 500 live streams) finished in 12.6 s.

Rejected on paper:

| Option | Objection |
|---|---|
| A cache of decoded history for all ranges | A single watcher of 1% of the keys would decode 100 times what it needs, and cursors that drift apart would evict each other's data |
| One scan for all waiting watchers, routed through the interval tree | Wide and narrow ranges advance at very different speeds, so the group keeps splitting. Sharing within a range gets two or three decodings per event instead of one, with no scheduling policy |

`revbench scenario reconnect`, all streams on one member with `GOMAXPROCS=4`, 8,000 writes/s, on a busy 32-core host, one run each, before the rate limit below:

| Absence | Current after |
|---|---|
| 10 s | 2.3 s; 2.6 s with two read slots instead of one |
| 110 s | 42 s. That is 12 million deliveries, about 0.9 GB/s, so sending is the limit |

## One watcher

A read is decoded by several cores and then encoded serially, so small reads spend their time starting workers. Raising the largest read from 512 KiB to 2 MiB changed 400,000 events from 4.1 and 4.6 s to 2.3, 3.4, 3.5 and 3.8 s on a busy host. On an idle 32-core machine with five members in the storm, 1,015,000 events with `prev_kv` took 5.3 and 4.7 s (commit 5638544).

## Protecting writes

We assumed that a limit on simultaneous reads bounds the CPU of catch-up. It does not: each read uses up to eight workers, and one shared read feeds many sockets. With 50 such watchers on that idle machine, the five members used 23 cores, and write p99 rose from 6 to 152 ms (median delivery from 2.8 to 43 ms).

A member now sends history at no more than 1 GB/s, which is about what one watcher needs for its 5 s. The wait happens in the read slot, before the read is closed to other watchers, so a limited member also shares more. A fixed limit could recreate the failure above for streams whose live rate alone exceeds it; a watcher that advances at less than twice the write rate is therefore exempt.

With the limit, in one run on a shared 32-core host with five members and 100,000 objects at 8,000 writes/s. The steps follow each other, so memory accumulates:

| Step | Write p50, ms | Write p99, ms | Generator lag p99, ms | Memory of a member, MB |
|---|--:|--:|--:|--:|
| No lagging watcher | 3.1 | 12.5 | 1.0 | 453 |
| One, 1,023,000 events behind: current in 4.7 s | 3.1 | 9.7 | 1.1 | 650 |
| 500 that stop reading | 2.7 | 148 | 119 | 737 |
| 50 more, 1,103,000 events behind | 3.6 | 90 | 11 | 756 |

The median is protected, but the target of at most a doubled p99 is missed, and memory ends 303 MB above the baseline against a target of 256. The p99 of the stalled step is mostly the generator's own lag. We did not find the cause in the last step; a shared read releases up to 20 MB at once, so smaller reads for large groups are the next thing to try.
