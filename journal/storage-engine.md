# Storage engine: Pebble or segment files

History sets the size of the store: a raw hour is 14 GB at 2,000 writes/s and 58 GB in a storm. Two engines were built
behind `storage.Engine`, and both passed the same property test against the reference engine.

- **A** keeps versions in Pebble, with Pebble's log off.
- **B** appends them to segment files in revision order, with an index in memory. See [key-index.md](key-index.md),
  [value-encoding.md](value-encoding.md) and [segment-expiry.md](segment-expiry.md).

**B won, and A was removed.** Commit `1eff0fa` holds A in its best form and as the default engine; `d2f1754` holds it
without deltas. [The baseline](baseline.md), commit `18e74074a82ecb6b1095aad3e629ce2e16d35614`, runs on A.

## Making A a fair opponent

| Problem | Solution in A |
|---|---|
| Compactions rewrite values whenever a key's neighbors change | Three key spaces: events and values in revision order, and a small index in key order |
| Every page of a list needs the exact count of the remaining keys | A cache: the count is the previous page's minus the keys in between, so a list scans the index three times in total |
| Pebble flushes at any time, but the engine must reopen at its checkpoint | Open removes later revisions, and expiry stays behind the persisted base revision. Views need no Pebble snapshots either |
| Each compare-and-swap needs two lookups | Prefetch on four goroutines; scans load values the same way |
| Views must outlive `Close`, but an open Pebble keeps writing to its directory | Remaining views move to a read-only instance over open file descriptors |

Four forms of A ran the `Objects` shape of `storagetest.RunBenchmarks`: 700,000 objects of 2 KB, 700,000 uniform updates of
61 bytes, reads, and then expiry of all history. They ran once, at the same time, on a machine with a load average near
29, so sizes are more reliable than times.

| Form | Disk, MB | Written, MB | CPU, s | Write, s | List, s | Scan all events, s | Expire, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Whole values | 1,351 | 4,397 | 357 | 80 | 13.7 | 21.6 | 9.8 |
| Whole values, Pebble's blob files | 1,349 | 3,215 | 382 | 85 | 15.4 | 23.7 | 9.6 |
| **Deltas** | 803 | 2,762 | 327 | 82 | 13.8 | 21.5 | 24.2 |
| Deltas and blob files | 772 | 2,148 | 351 | 86 | 12.5 | 22.4 | 25.0 |
| B, an early version | 688 | 2,647 | 116 | 59 | 1.7 | 3.0 | 32.1 |

Deltas against the key's last full value saved 41% of the disk and 37% of the bytes written, at the price of a read for
each expired event. Blob files saved another 22% of the bytes written and cost 7% more CPU. They were left out: CPU was A's
weakness, and a purge would also have had to force the rewriting of blob files. With blob files, Pebble reported 130 to
140 MB after expiry, far less than the live values take, so its disk figures for those two rows may be too low.

## The comparison

Five members and the generator on an idle 32-core AMD EPYC virtual machine, commit `1eff0fa` built once with each engine,
2 million objects, 8,000 writes/s, 500 streams, every answer verified. The window was 40 s so that expiry was running. Each
run: preload; 30 s of load; one watcher catches up from the start; 6 s; **25 s measured**; a follower is killed and
restarted. A full list started every 40 s. The engines alternated, three runs each; cells list the runs in order.

Three of A's six runs have no result: its first list outlasted the window and got the compacted error. That is an effect of
the short window, not a failure that the default hour would show. It also means that A's figures below are from its
faster runs. The host was contended during two of those three.

| storm-mixed | A (1 of 3 runs) | B |
|---|--:|--:|
| Delivery p50, ms | 4.6 | 3.2, 3.1, 3.4 |
| Delivery p99, ms | 53 | 12, 17, 20 |
| Worst second's p99, ms | 109 | 48, 60, 104 |
| CPU per write and member, µs | 499 | 279, 279, 293 |
| Anonymous memory, MB | 1,682 | 815, 836, 825 |
| Written per write and member, log included, KB | 15.1 | 13.5, 13.8, 12.8 |
| Data directory, log included, MB | 2,674 | 2,120, 2,125, 2,128 |
| Catch-up of 240,000 revisions, s | 11.8 | 1.8, 1.7, 1.7 |
| First list of 2 million objects under load, s | 38.6 | 11.5, 11.1, 11.9 |
| Restart until a default read, s | 3.9 | 3.0, 2.7, 2.8 |
| Preload, s (all runs) | 68, 43, 45 | 56, 49, 52 |

| storm-encrypted | A (2 of 3 runs) | B |
|---|--:|--:|
| Delivery p50, ms | 5.1, 5.5 | 4.0, 5.6, 5.4 |
| Delivery p99, ms | 37, 44 | 45, 30, 59 |
| Worst second's p99, ms | 96, 92 | 76, 76, 147 |
| Delivery p99 in the first 30 s, ms | 23, 51 | 29, 70, 56 |
| CPU per write and member, µs | 512, 506 | 273, 239, 258 |
| Anonymous memory, MB | 1,677, 1,681 | 824, 840, 840 |
| Written per write and member, log included, KB | 25.2, 24.9 | 45.3, 24.7, 30.3 |
| Data directory, log included, MB | 6,068, 5,998 | 5,755, 5,724, 5,719 |
| Catch-up of 240,000 revisions, s | 9.1, 10.3 | 1.3, 1.4, 1.5 |
| First list of 2 million objects under load, s | 30.8, 32.6 | 9.7, 9.1, 9.6 |
| Restart until a default read, s | 4.7, 5.0 | 2.6, 3.3, 4.0 |
| Preload, s (all runs) | 69, 57, 61 | 39, 41, 44 |

The trace runs came later, on the same kind of machine and with the same two servers. They replay the real trace under as
many prefixes as keep 2 million keys live. The window was 60 s, so that A's list could end: 30 s of load; the catch-up; one
list in pages of 10,000; from second 61 or the end of the list, **25 s measured**; the restart. A list of the trace is checked
for order, counts and checksums, but not against the events. The host was contended in A's first run.

| trace | A | B |
|---|--:|--:|
| Delivery p50, ms | 5.0, 4.6, 4.7 | 3.2, 3.6, 3.5 |
| Delivery p99, ms | 23, 18, 20 | 11, 12, 12 |
| Worst second's p99, ms | 57, 26, 30 | 17, 16, 24 |
| Delivery p99 in the first 30 s, ms | 37, 14, 15 | 10, 10, 10 |
| Worst second's p99 during the list, ms | 139, 53, 143 | 51, 43, 58 |
| CPU per write and member, µs | 507, 480, 494 | 304, 312, 309 |
| Anonymous memory, MB | 1,476, 1,417, 1,476 | 913, 915, 909 |
| Written per write and member, log included, KB | 16.4, 16.8, 16.2 | 14.6, 13.6, 13.5 |
| Data directory, log included, MB | 2,314, 2,357, 2,301 | 1,893, 1,879, 1,876 |
| Catch-up of 240,000 revisions, s | 12.7, 12.4, 11.0 | 2.6, 2.5, 2.7 |
| List of 2 million objects under load, s | 39.7, 35.0, 35.6 | 10.3, 9.5, 10.5 |
| Restart until a default read, s | 5.6, 5.4, 5.2 | 3.5, 4.1, 3.5 |
| Preload, s | 43, 34, 34 | 35, 34, 34 |

The real values do not change the decision: B's worst run is at least as good as A's best in every row but the preload and
the worst second of the list. B's lead in catch-up shrinks from seven times to 4.6, and it restarts about 0.9 s more slowly
than with storm-mixed.

A window of a minute says little about the disk that an hour takes, and a 25 s step shows little of Pebble's deeper
compactions.

## Difficult shapes

`storagetest.RunBenchmarks` with 200,000 items, one run of each engine at the same time on a loaded machine (A at
`1eff0fa`, B at `5638544`). Each cell is A / B.

| Shape | Write, s | Disk, MB | After expiry, MB | Scan all events, s | Past list, s | Expire, s | Open, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Objects, then as many updates | 11.8 / 7.9 | 221 / 196 | 237 / 212 | 3.1 / 0.5 | 1.4 / 0.3 | 3.9 / 3.8 | 0.2 / 0.4 |
| One hot key | 4.0 / 1.3 | 54 / 49 | 63 / 0.1 | 1.8 / 0.4 | 0.0 / 0.0 | 2.1 / 0.1 | 0.1 / 0.1 |
| All keys deleted in one revision | 9.1 / 9.1 | 200 / 181 | 82 / 0.1 | 2.1 / 0.7 | 0.9 / 0.5 | 3.9 / 1.3 | 0.8 / 0.4 |
| 254 values of 1.5 MiB | 1.0 / 3.5 | 431 / 400 | 400 / 88 | 0.4 / 0.4 | 0.0 / 0.0 | 0.2 / 1.7 | 0.0 / 0.1 |
| Incompressible | 6.5 / 4.9 | 437 / 411 | 442 / 326 | 1.1 / 0.3 | 0.6 / 0.3 | 2.6 / 2.9 | 0.2 / 0.3 |
| One lease | 6.4 / 7.7 | 181 / 174 | 183 / 178 | 0.7 / 0.3 | 0.5 / 0.4 | 0.4 / 1.2 | 0.4 / 0.4 |

The whole suite took 175 s of CPU on A and 70 s on B.

## Why B

B needs 50 to 65% of the CPU and the memory, catches a watcher up five to seven times faster and lists three times faster.
In a profile of A under storm-mixed, 24% of the member's CPU went to the lookups of the previous version and 20% to
flushes and compactions. B finds a version through its index in memory and has no compactions. A also returns space only
when a compaction happens to reach a tombstone: with one hot key it kept 63 MB after expiry, where B kept 0.1. Without
cgo, Pebble's 512 MB cache lives on the Go heap, where the garbage collector's headroom multiplies it.

Expectations that were wrong:

- **Disk was expected to decide, and did not in these runs.** With deltas, A came within about 25% of B.
- **B was expected to write far fewer bytes.** It wrote about as many, and more with incompressible values. Its expiry copies
  every live version once per window, which a 40 s window exaggerates 90 times.
- **B's tail latency with incompressible values was no better than A's.** Its CPU use was low in those runs, which suggests
  that background writes delayed the log's syncs; this comparison did not confirm that.
- A writes very large values 3.5 times faster.
