# Snapshot transfer

A returning member must copy several gigabytes while it writes its own Raft log to the same disk, and either side can
crash at any point.

## Recording progress

After a power loss, a file can be longer than its synced content, with holes. Its size therefore says nothing about
progress. The options were a progress file (a second sync per chunk), hashes of every chunk in the manifest (the source
must read everything before it can answer), or the synced offset in the file's name. The rename needs no sync of its own,
because both the old and the new name state something true. It also handles a failed sync: the name does not advance, so
the chunk is written again. `TestCrashAtEveryOperationLeavesOldOrNewState` crashes at every file operation.

Parts are named after their digest, not their file name, so a transfer continues from another member.

## Bytes between syncs

A log sync waits behind whatever the transfer has queued on the device. `BenchmarkFetch` moves 1 GiB over loopback HTTP
beside a loop of 4 KiB syncs. Three runs each, on a shared 32-core virtual machine:

| Chunk | MB/s | Log sync p99, ms |
|---|---|---|
| 1 MiB | 300, 336, 340 | 1.1, 1.2, 1.2 |
| 2 MiB | 171, 293, 295 | 1.1, 1.4, 1.6 |
| 4 MiB | 276, 305, 357 | 1.8, 2.2, 3.1 |

The guess was that larger chunks would buy throughput with latency. They only cost latency, so the chunk is 1 MiB. At about
320 MB/s, 4 GB take 12.5 s, short of the 10 s that was the aim. The rate limit of 500 MiB/s was never reached here; it
protects a source with a faster disk and network.

## Several files at once

The receiver read ahead within a file, but the link was idle between files, while the source verified the next 16 MiB. It now
requests four files at once and leaves reading ahead to the socket buffers, which is also less code. Syncs stay serial, so the
device still sees one chunk at a time. The limit rose to 1 GiB/s, because a faster host reached the old one. Two runs each:

| `BenchmarkFetch` | MB/s | Log sync p99, ms |
|---|---|---|
| One file, limit of 500 MiB/s | 504, 513 | 1.0, 0.9 |
| Four files, limit of 500 MiB/s | 524, 524 | 0.9, 0.9 |
| Four files, limit of 1 GiB/s | 772, 734 | 1.0, 1.1 |

The benchmark's source does not verify files, so it understates the gain. One file at the higher limit was not measured.
Across machines, during the storm, 3.1 GB took 19.3 s: 83% of the rate of a plain TCP stream between the same pair. The source is not
chosen by its speed, and one transfer of ten took 81 s from a member with a slow link.

## After the transfer

Applying a second of storm takes about a quarter of a second, and copying its files a hundredth. So a transfer that took 3 s or
more is repeated once, which fetches only the new files. The previous state is freed in the background; 700 MB had delayed the
installation by 0.7 s. Neither gain was measured by itself.

## The cost for writes

At `8fa0d1e`, two of three full-size runs had 2.1 to 2.4 times the write p99 while a member returned: about 10 ms against 4.5. Earlier runs had
1.2 to 1.5 times. One run on another machine, with `perf` and the device's counters, had 1.4 times for a late member and 1.1 for an empty one:

| Late member | Written, MB/s | Mean device write, ms | Idle cores | Median write, ms |
|---|--:|--:|--:|--:|
| During the transfer | 475 | 0.29 | 18 | 3.2 |
| Afterwards | 65 | 0.14 | 18 | 2.2 |

Apart from the scheduler, the largest cost was the kernel's clearing of new pages, at 0.6 cores. The first access to a page is slow in these virtual
machines, and the two runs that missed waited longest for the host's processors. That is a likely cause, not a shown one; a regression through
[the processor limit](processor-limit.md) is not excluded either. A lower rate limit is the next thing to try, since the return takes 3 to 8 s of the 15 and 30 allowed.
