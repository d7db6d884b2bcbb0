# A store that exceeds the page cache

## Problem

Each update reads its key's newest record. In a store of four times the memory, storm-encrypted at 8,000/s has about 4,000 reads that miss the page
cache each second, on every member. Each was one or two page faults in a row, and for a small entry or an expiring lease they were inside the apply step.
A fault keeps one of Go's processors, and the collector cannot stop that goroutine. A start and expiry read whole files for a few bytes of each record.

The limit is one read, in parallel with the commit: no added latency while the disk has the operations to spare.

## Under a real limit

Three members on machines with 4 cores, 2 million objects, 15 to 17 GB of storage, 8,000 writes/s, no lists. Another process took all memory but 4 GiB. A read took 0.1 ms.
One run each, of 20 s a step. The second has the first two changes below, and three times the steal time.

| | `79402829` | `1c1b0175` |
|---|--:|--:|
| Delivery p99, warm; cold, ms | 30.7; 32.3 | 39.9; 34.8 |
| Reads of each member, per second | 6,000–7,000 | 3,600–4,300 |
| Restart with an empty page cache, until ready, s | 16.1 | **6.0** |

We had expected the old reads to miss the target there. With so fast a disk, the network's tail hides them.

## Each change by itself

Three members on one idle 32-core host, 400,000 objects, 8,000 writes/s. A script evicted their files except the newest 48 MB, with `MADV_PAGEOUT` and
`POSIX_FADV_DONTNEED`. A throwaway build switched the variant every 5 s, in a fixed order. Reads took 0.2 ms, or 1 ms where the build delayed them. Figures are ms of delivery, in three runs.

| Change | Measure | Without | With |
|---|---|---|---|
| **Check with `mincore`, request a group's pages together, and wait in `MADV_POPULATE_READ`** | p99 | 54, 58, 78 | 17, 19, 18 |
| | p99 beside lists; "without" lacks all three changes | 78, 156, 68, then 819, 156, 168 | 20, 16, 13 |
| **Prepare small entries too while the store is cold** | p50, reads of 1 ms, 2,000 writes/s | 3.1, 3.1, 3.0 | 2.2, 2.1, 2.2 |
| | p50, reads of 1 ms | 3.5, 3.5, 3.5 | 2.9, 3.1, 2.9 |
| | p50 | 3.5, 2.8, 2.7 | 2.7, 2.8, 2.6 |
| **Preload a lease's keys a second before it expires** | Longest stall | 18, 24, 19 | 11, 11, 9 |
| | Longest stall, reads of 1 ms | 15, 19, 14 | 8, 8, 8 |
| Eight workers that prepare, not four. Not kept | p99, reads of 1 ms | 12, 12, 13 | 19, 18, 31 |
| A job reads 512 KiB ahead, not 2 MiB. Not kept | p99 with expiry | 13, 12, 19 | 10, 12, 13, and 29, 13, 12 in another step |

The warm steps of those runs followed the preload at once, and their p99 was 5 to 70 ms, so they give no ratio. At 2,000 writes/s, with reads of 1 ms, it was 3.3 to 3.6 ms warm and 4.1 to 4.5 cold.
A profile of 8 s had two page faults that waited for the disk. The preload cut the reads of `revokeLease` from 6% of the process's requests to 0.4%. Its first measurement showed
nothing, because the script evicted the preloaded pages again.

A `mincore` costs more than a cached read, so a warm store checks one read in 128, and one miss makes it check all until 16,384 have hit. The workers of a cold list share 16 outstanding reads, instead of
having 16 each. That showed no effect on this disk, and is kept for those that limit their operations.

## Start and expiry

A start replays up to a quarter as many records as there are keys: 1 GB for the storm. Expiry reads each file an hour after it was written, for the links of its records.

| Option | Verdict |
|---|---|
| Write the index more often | Not built. Halving the replay doubles the index's writes, and expiry gains nothing |
| **End a raw log file with a summary: its records without their values, compressed** | Chosen |

| | Without | With |
|---|--:|--:|
| Read by an open that replays 500,000 records of 2 KB, MB | 1,038 | 18 |
| Peak disk over the raw size in `BenchmarkWindow`: `encrypted`; `large-cluster` | 1.26; 1.25 | 1.28; 1.26 |
| Written per raw byte there, without the manifest | 1.27; 1.23 | 1.29; 1.22 |

The warm-up read half of the memory, 2 GB of the 2.6 in the restart above, although it covers little of such a store. It now shrinks in proportion once the store exceeds the budget: a restart of
1.3 GB with a budget of 384 MiB read 326 MB instead of 429.

## Writing at the large load

`large-cluster` at 20,000 writes/s on three members with one disk, one API server, no TLS and a window of 4 s. Storage wrote up to 2 MiB at once, and the log's syncs queued behind that.

| Flush | The first member's log p99, ms | Write p99, ms |
|---|---|---|
| Up to 2 MiB, then a sync | 3.5, 2.4, 2.9 | 39.9, 5.9, 7.0 |
| **Wait for the device after each 256 KiB** | 2.0, 2.0, 2.4 | 5.6, 5.5, 6.1 |
| That, and sync only complete files. Not kept | 1.9, 1.9, 2.2 | 5.9, 5.8, 6.5 |

Chunks cost throughput on a disk with a high latency, so they end while a whole file waits. The apply step's p99 was 0.7 to 1.5 ms in all runs: expiry and checkpoints do not pause it.

One goroutine writes, syncs and hashes everything, and must keep up with 140 MB/s. **Hashing during the write** changed its µs per value of 10 KB, with real syncs, from 29, 24 and 23 to 22, 22 and 19.
Without the processor's SHA instructions it went from 48, 48 and 43 to 33, 36 and 35. In a profile, flushes were 6% of a member's CPU time, of which SHA-256 was a third. Jobs were 3%, and page faults 2%.

## What stands in the way

A disk needs about 4,000 reads a second for this load, beside 1,500 writes. One of 3,000 operations cannot hold it.

| Not built | Reason |
|---|---|
| Update a key without reading its record | The next record needs the version, the creation revision, the lease and two skip links, so the index would grow by about half. And `prev_kv` needs the value anyway: for 60% of the storm's keys, and all of Kubernetes' |
| Drop dead pages from the cache | A page holds parts of three records, and live ones are spread over the window. By our estimate, it would save a tenth of the reads |
| Write a value only once, in the Raft log | On separate machines the links were the limit, while the disks were 14 to 33% busy at 18,000 writes/s |
