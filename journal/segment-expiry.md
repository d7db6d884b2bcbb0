# Expiry in the segment engine

## Problem

Old log files must go, but they hold the live version of every key that has not changed for an hour, and the bases of newer
deltas. Moving those versions must not pause writes, must survive a crash at any point, and should leave members with
identical files so that a snapshot transfer can skip them.

## Options

These were compared on paper; only the last was built.

| Option | Consequence |
|---|---|
| Append survivors to the log again, as a log-structured file system does | Changes the index and the links of newer records, so it must synchronize with apply. Each member's log would depend on its own timing |
| Keep a second index pointer per key, to its base version | 8 more bytes per key, written by the background goroutine, and the index file is invalid after every move |
| **Keep addresses permanent, and look them up in a table per packed file** | Memory for each survivor ([6.5 bytes](key-index.md#memory-with-a-full-window), at first 16), and a binary search to read one |

With permanent addresses, expiry touches neither the index nor any newer record. It does not read the index either: every
expiring record names its predecessor, which is thereby dead. A bitmap in the manifest records that, and the file with the
largest dead share is rewritten when the total exceeds 20%, or [10% where that is cheap](value-encoding.md#what-was-changed). Jobs run in an order that depends only on the log, so packed files
are identical on all members too; a test compares a member that restarts and expires eagerly with one that does everything at
the end.

## Results

The engine alone, with the load generator's values; these figures are for updates alone, with the first
encoding. [value-encoding.md](value-encoding.md) has later ones.

| Run | Disk | Written per update |
|---|--:|--:|
| 2 million objects, fresh | 1.49 GB | |
| and 7.2 million updates (an hour at 2,000/s) | 3.17 GB | 540 B |
| after another half and whole window, expiring | 3.54 and 3.57 GB | 1,560 and 1,750 B |
| 200,000 objects and 2.9 million updates, a tenth of a storm hour, expiring | 0.89 GB, so 8.9 GB at full size | 1,390 B |
| 200,000 incompressible objects and 720,000 updates, expiring | 2.06 GB, 1.09 times raw | 6,900 B |

Expiry doubles the CPU time per update, from 29 to 58 µs, but on the maintenance goroutine: apply went from 21 to 24 µs.
Most of it is encoding survivors against the dictionary. With per-file templates, every rewrite had to encode each record again;
with shared dictionaries it copies them, and CPU per update at 200,000 objects fell from 56 to 61 µs to 39 to 45 µs.

## Size of a background write

The Raft log's sync queues behind background writes. Five processes each synced 4 KiB in a loop, beside five that appended and
synced as below. The table has the median latency of the small syncs in three runs; the p99 was dominated by other users of the disk.

| Background writer | Its MB/s | Median sync, ms |
|---|--:|--:|
| none | | 0.44, 0.35, 0.42 |
| 512 KiB, no pause | 114 to 238 | 1.26, 1.29, 1.35 |
| 128 KiB, no pause | 60 to 138 | 0.55, 0.73, 0.90 |
| 256 KiB, 4 ms pause | 36 to 49 | 0.28, 0.81, 0.69 |

A step writes 256 KiB and waits for its sync. A backlog of the log is written 2 MiB at a time.

## Rate limit

At first steps ran back to back. When a freshly loaded store left the window all at once, five members on one disk then wrote
21 to 45 KB per client write, and the median latency rose to 6 to 13 ms. A fixed limit does not fit: at 8,000 writes/s ordinary
values need about 10 MB/s and incompressible ones 40 MB/s, and a limit below the need fills the disk. So jobs start at 10 MB/s,
speed up for as long as work is pending, and slow down when there is none. They run unpaced when nobody writes, and during a purge.

Delivery latency in ms of storm-encrypted at 8,000 writes/s, on five nodes with a window of 8 to 10 s, in the step in which the
loaded objects start to expire. Runs alternated.

| Objects, host | Median, unpaced | Median, paced | p99, unpaced | p99, paced |
|---|--:|--:|--:|--:|
| 400,000, load average 26 to 45 | 4.5, 4.0 | 2.3, 2.6 | 25, 18 | 9, 35 |
| 600,000, load average 21 | 4.6, 3.7 | 3.2, 3.2 | 39, 31 | 43, 39 |
| 600,000, load average 23 to 60 | 12.8, 16.1 | 19.5, 22.5 | 49, 78 | 121, 115 |

The median gains unless the host is short of CPU. In the last row the load generator itself ran 10 to 25 ms late, more so in the
paced runs. No gain in the p99 was shown: both variants have one stall of 25 to 85 ms in that step.
[background-io.md](background-io.md) traces such stalls to the removal of files, and describes how a purge differs.
In the later steps of the second row, both had a p99 of 8 to 13 ms.

## Starvation by index files

An index file always went first, and was due after a quarter as many records as there are live keys. Under create and delete
churn there are no live keys, while the file holds a window of tombstones. So one index file followed the other and nothing
expired: 2,353 MiB of log files where a window is 561 MiB.

| Change | Its test in the engine, before and after both changes |
|---|---|
| The threshold counts the entries of the last file, tombstones included | Ten times the churn took 94 times as many index writes. Now it takes under 20 times |
| Pending jobs get as many steps as the last index file took | With retention 0, expiry itself needs an index file per checkpoint, so no threshold helps. 91 files' worth of log remained; now fewer than 10 |

Giving expiry strict priority was not built: a lasting backlog would then make a restart replay without bound. One member at
70,000 records/s with a window of 40 s now stays between 574 and 658 MiB.

## Small files

Each advance of the base revision into the active file sealed it, so a client that compacted after each put made one file per
put. Each expired in its own job, whose manifest lists all the others. Now only a purge seals a file below 1 MiB, and files that
together fit 16 MiB expire in one job. After 154,704 compactions in 180 s the directory had 4 files. A backlog of 500 files took
1,164 manifests, and now takes fewer than 10. A minimum age instead of a size would not have released an idle store either.

[disk-reserve.md](disk-reserve.md) describes expiry on a full disk.

## Mistakes that tests found

- Views outlive `Close`, and the next `Open` truncates the log file in which the checkpoint ends. A view that had mapped that file
  then read zeroes. `Close` now keeps a copy in memory.
- A snapshot copied files without verifying them, so one member's bit rot spread to the member that it was repairing. The
  simulation found it. Each file is now verified before it is served.
- Damage that only a client's read found was returned to that client indefinitely. `Maintain` now reports it too, which starts
  the repair.
