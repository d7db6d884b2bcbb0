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

## The first byte of a large file

The source verified a file's SHA-256 before its first byte, and again for each retry, while the receiver gives up after 5 s of silence. The index file
grows with the store: 273 MB for 10 million keys. From the page cache it is hashed in 0.2 s, which is why no earlier run failed.

| Option | Verdict |
|---|---|
| A timeout in proportion to the size, or empty frames as a keepalive | Rejected on paper. Released receivers have the fixed timeout, and refuse empty frames |
| Hash while sending, and withhold the last chunk on a mismatch | Rejected on paper. The receiver keeps the damaged prefix, and could complete it from a healthy source |
| Hash all files before the manifest | Rejected on paper. It moves the problem to the manifest's timeout |
| **Verify each block of the index by its own checksum** | Chosen. No unverified byte leaves, and the protocol is unchanged. The engine remembers the offsets of the blocks, so a resumed request reads nothing before its own block |

A transfer of those 10 million keys (860 MB) over loopback, with the source's reads limited to emulate a disk without a page cache, one run each:

| Disk, MB/s | Whole file first (a0e6e88) | Block by block |
|--:|---|---|
| 125 | 13.7 s | 11.5 s |
| 50 | Fails at the index file | 28.6 s |
| 20 | Not run | 71.6 s |

Without a limit, the first MiB of the index takes 1.3 ms instead of 215. Log and packed files keep the whole-file check, because their size does not grow
with the store. By calculation, four of them exceed the timeout on a disk below about 13 MB/s, unless the page cache keeps them for the retry.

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
machines, and the two runs that missed waited longest for the host's processors. We also suspected [the processor limit](processor-limit.md).

### Method

A temporary build selected variants at run time, and attributed each write to a phase of the return: opening the old state, fetching,
installing, and catching up. All runs had five members on a 32-core virtual machine, 2 million objects and 8,000 writes/s, unless stated.

The first run alternated whole returns of an empty member. Its virtual processors waited 4,500 s for the host's, and the p99 halved from
the first round to the third, so it shows only large effects:

| Variant | Serving after, s | Write p99, ms |
|---|--:|---|
| Unchanged | 6.5 | 19.2, 9.6, 8.4 |
| No processor limit | 6.7 | 13.7, 7.9, 8.7 |
| A limit of 400 MiB/s | 8.3 | 14.9, 10.1, 7.7 |
| A pause after each sync, as long as the sync | 11.7 | 15.8, 11.0, 7.0 |
| A sync every 256 KiB | 17.2 | 22.6, 11.1, 6.1 |
| Write-back every 256 KiB, a sync every MiB | 9.4 | 11.9, 9.1, 6.6 |
| The source does not verify (for diagnosis only) | 5.6 | 14.6, 7.4, 6.5 |
| The receiver drops the page cache | 6.7 | 40.6, 44.7, 49.4 |

Without the page cache, catching up had a p99 of 60 ms, so `O_DIRECT` was not built.

### The size of a device request

The next run switched variants every 0.5 s within the transfers. Write-back is `sync_file_range`, which writes no inode and flushes no cache.
The figures are medians of 11 to 17 intervals:

| Variant | MiB/s | Write p99, ms | storm-encrypted: MiB/s; p99 |
|---|--:|--:|---|
| Almost no transfer | 20 | 5.1 | |
| A sync every MiB (unchanged) | 641 | 7.5 | 471; 13.8 |
| The same, limited to 300 MiB/s | 280 | 5.7 | |
| The source does not verify | 676 | 6.6 | |
| The source verifies one file at a time | 668 | 6.3 | |
| Write-back every 256 KiB, a sync every MiB | 422 | 6.3 | |
| A sync every 16 MiB, write-back every MiB | 948 | 7.1 | |
| Write-back every 512 KiB | 742 | 6.4 | 538; 11.8 |
| Every 256 KiB | 532 | 5.6 | 383; 12.3 |
| Every 256 KiB, verifying one file at a time | 536 | 6.0 | |
| Every 128 KiB | 350 | 5.5 | |

Small requests give the latency of a rate limit at almost twice its throughput. The gain of serial verification did not repeat beside them.
We chose 384 KiB and one sync per file: 256 KiB would slow storm-encrypted by a fifth, and its returns are closest to their limits.
The price is that a receiver that crashes fetches up to four files again. A review found that their unsynced bytes occupied the disk and also
counted as missing, so that a transfer which had fitted could fail for good. They are now truncated first.

The implementation, `36aa8b5`, in alternating returns. The late member missed 720,000 writes:

| Member | Version | Serving after, s | Write p99, ms | While fetching | Before the fault |
|---|---|--:|---|--:|--:|
| Empty | Old | 5.4 | 8.7, 8.0, 8.9, 7.7 | 8.2 | 4.8 |
| | New | 5.9 | 6.7, 7.5, 6.7, 6.5 | 6.3 | 4.4 |
| Late | Old | 3.1 | 9.5, 9.6, 8.4 | 10.8 | 5.1 |
| | New | 3.3 | 8.8, 7.9, 10.1 | 6.6 | 5.7 |

This late member fetches for only 0.7 s, so its other phases decide the total. With storm-encrypted and the new version, in one run, a member
960,000 writes behind served after 7.3 s and an empty one after 11.8 s, with write p99s of 12.2 and 7.6 ms. The p99 between the two returns was 6.0 ms.

### Two requests in flight

With 10 million objects (9.6 GB), an empty member served after 18.4, 22.2 and 21.0 s: a third to a half of the rate of `dd`. Neither process used a whole core,
because the device was idle between two write-backs. Four seconds of each variant, alternating, on a host with a load average of 50, beside a loop of 4 KiB syncs:

| Write-backs in flight | MB/s | Median sync, ms | Its p99, ms |
|---|---|---|---|
| One of 384 KiB | 518, 591, 527 | 0.43, 0.43, 0.52 | 5.0, 3.2, 3.0 |
| One of 1 MiB | 662, 783, 883 | 0.60, 0.49, 0.51 | 6.5, 3.9, 2.8 |
| **Two of 384 KiB** | 814, 932, 827 | 0.58, 0.50, 0.58 | 4.6, 3.3, 4.2 |
| Four of 1 MiB | 672, 890, 900 | 0.64, 0.38, 0.62 | 6.4, 2.2, 4.1 |

`dd` wrote 1.8 to 2.0 GB/s in the same minute. Deeper queues gained nothing there, and the next limit was not found.

### Loading the index

While eight workers merge the index, the other members' writes take up to about 20 ms, with no extra disk traffic. About 140 of them exceed 7 ms.
A late member loads two indexes. Medians of four returns:

| Variant | Write p99 while installing, ms | Installing, s |
|---|--:|--:|
| Unchanged | 17.3 | 0.4 |
| `GOMAXPROCS=8` from the start | 18.5 | 0.4 |
| No garbage collection during the load | 17.3 | 0.4 |
| Two workers | 7.0 | 0.6 |

So the cause is neither the processor limit nor the collector. We did not find why eight threads delay other processes on 32 cores. Two workers were not
kept, because a restart with storm-encrypted already takes 2.6 to 2.9 s of its 3. Using two only for the installation gave late returns a p99 of
8.8, 14.7 and 7.0 ms, which is no measurable gain.

### Forwarded writes during the installation

Since a starting member forwards calls, its clients no longer move to the others, and a late return had 2.07 and 2.4 times the quiet write p99. We counted the writes above 6 ms
for each endpoint and 100 ms. In the 0.3 s of the installation, 243 of 322 were on the returning member, and the slowest took 45 ms. Merging the index ran on all seven of its processors.
It now takes half of them (`c7ec9fb`). One run each, on different 32-core hosts, with 2 million objects:

| Workers | Missed writes | Serving after, s | Write p99, ms | Afterwards | Longest write while installing, ms |
|--:|--:|--:|--:|--:|--:|
| 7 | 1 million | 3.5 | 11.8 | 5.1 | 45 |
| 3 | 770,000 | 4.0 | 6.9 | 4.7 | 11 |

A restart pays for it too: opening such a store took 0.49 to 0.54 s instead of 0.38, in three alternating runs.

After 2.43 million missed writes, on ten cores of a loaded host and with ten streams, the member served after 4.0 s. That run's p99 says nothing: writes
stalled for 70 to 100 ms every five seconds, before and after the return too.

### Catching up from the log

A member that missed 430,000 writes in 12 s still gets them from the leader's log, and that costs far more than a snapshot: a write p99 of 100 to 430 ms
in eleven returns. In the two that were traced, writes on the other members waited up to 0.4 s, shortly after it had connected. Two of nine returns after 15 s
had 311 and 724 ms, probably for the same reason. The leader reads and encodes up to `maxInflightBytes` under its mutex for each acknowledgement;
in one stall of 0.9 s it read 91 MiB. With 200,000 objects, in alternating runs:

| `maxInflightBytes` | Write p99, ms | Serving after, s |
|---|---|---|
| 8 MiB | 262, 48, 28 | 4.6, 4.2, 4.4 |
| 2 MiB | 11.1, 11.6, 10.0 | 4.4, 4.3, 4.4 |

[background-io.md](background-io.md#a-member-returns) names the price of the lower limit, and its effect on the capacity was not measured.
So the window stays, and the leader instead reads only two messages for each acknowledgement. Three alternating runs, on 26 cores, of
`revbench scenario return-late --objects 200000 --absence 12s --backlog-rate 36000 --warmup 1s --duration 2s`:

| The leader reads at a time | Write p99, ms | Serving after, s |
|---|---|---|
| Up to 8 MiB | 22.0, 22.0, 18.9 | 5.1, 4.5, 4.7 |
| Two messages of 256 KiB | 9.0, 20.5, 12.3 | 4.5, 4.5, 4.7 |
| **Two messages of 64 KiB** | 7.3, 5.8, 6.1 | 4.8, 4.4, 4.4 |

The p99 before the fault was 4.6 to 8.7 ms, and once 27.6. Raft has no such setting, so [the leader sends that backlog itself](consensus-structure.md#pacing-a-lagging-follower-within-rafts-contract).
