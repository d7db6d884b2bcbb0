# The key index of the segment engine

## Problem

The index must find a key's version at any retained revision, list ranges, and count them exactly, for 2 million keys and up
to 29 million versions. The whole process has 1 GB, and garbage collection shows in the p99. `Publish` runs thousands of
times a second and must give readers an immutable view without making the writer wait.

Times are from the engine alone on a shared, overloaded host, as in [value-encoding.md](value-encoding.md).

## Options

These were compared by estimate; only the last was built.

| Option | Why not |
|---|---|
| A list of revisions per key, as in etcd | 16 bytes per version is 460 MB for a storm hour, plus a slice per key for the collector to mark |
| A copy-on-write tree | Every write copies a path of about 5 KB, because a publish usually covers only a few writes |
| A mutable tree under a read-write lock | A reader that is preempted while it holds the lock stalls apply for a scheduler quantum |
| **Copy on create and delete, update in place** | |

The index holds only each key's newest record, and older versions are a chain on disk. So a reader can always recover from a
head that is too new, by following the chain back. That lets an update, the common write, be two atomic stores into a leaf
that views share. Only creations and deletions copy their path, which keeps the counts of each view exact.

## Results

| Measure, 2 million keys of 70 bytes | Result |
|---|---|
| Engine heap, fresh and with a full window | 160 MB and 210 to 230 MB, including 33 MB of write buffers |
| A full collection of the tree alone | 21 to 29 ms |
| Lookup of a random key | 2.0 to 3.0 µs, nearly all cache and TLB misses |
| Insertion, with a publish every 8 | 5.6 µs |
| Open, with no records and with 500,000 to replay | 0.2 s and 0.55 s |
| Ten times the keys, with small values | 1.6 to 1.7 GB of heap, 19 µs per update |
| A past version of a key with a million versions | 0.1 ms, through links that skip 64 and 4,096 records |

Touching a leaf's cache lines before the binary search, so that the misses overlap, gave 2.0 to 2.5 µs against 2.3 to 3.0.
That is within the noise, and it was dropped.

## Counting at a past revision

Each node knows the newest creation or deletion below it. If that is not after the requested revision, its live count is the
answer. Otherwise the count descends, and caches its result in the node, because each of the 4,000 pages of a list counts at
the same revision.

At first a key stored only its last revision. After a restart every updated key then looked like a possible creation, and had
to be resolved on disk: a list at an old revision took 12.9 s against 5.9 s at the current one. Storing the revision of each
key's creation (8 bytes) limits those reads to keys that were really created or deleted since. In a later run with a full
window, on a busier host, the two lists took 13.5 and 10.9 s.

## Persisting it

A checkpoint only syncs the log and replaces the manifest. The index is written whole, in steps, when the records since the
last one exceed a quarter of the keys. That costs about 300 bytes of disk writes per update.

Replay at first inserted each record into the loaded tree, at 2 µs per update and 4 to 6 µs per creation: 1.32, 1.24 and 1.54 s
for 500,000 updates. Sorting the records into the blocks of the index file and merging each block in parallel takes the same
CPU time, and 0.54, 0.58 and 0.52 s.

A fuzzy index file, written from the live tree, would have needed no frozen view. It fails when a tombstone is pruned or
unlinked under a base revision that is not persisted yet, so the file is written from the checkpoint's own snapshot.

## In a cluster

Five nodes and the load generator on the overloaded host (load average 30 to 45), 2 million objects, storm at 8,000 writes/s,
with a few minutes of history:

| Measure | Runs |
|---|---|
| Restart after a kill until a default read, with serial replay | 3.2, 3.5, 2.2 s |
| The same, with the parallel merge | 2.1, 1.7, 2.2 s |
| Return with an empty disk until a default read | 7.0, 9.3, 7.7 s |
| Anonymous memory per node | 650 to 720 MB |

At 20,000 writes/s the engine took about a fifth of a follower's CPU time.

## Difficult shapes

`BenchmarkShapes` at 100,000 and 1,000,000 items, once each, at a load average of up to 100.

| Shape | 100,000 | 1,000,000 |
|---|--:|--:|
| One key: a read at a past revision | 0.04 ms | 0.1 ms |
| One key: its whole history | 0.19 s | 2.9 s |
| All keys deleted in one revision | 0.35 s | 4.9 s |
| A list over those tombstones | 0.02 ms | 0.02 ms |
| Expiring them | 0.8 s | 17.5 s |
| Values of 1.5 MiB: writing 200 MB and 2 GB | 1.3 s | 21 s |
| Incompressible values: disk for 200 MB and 2 GB | 206 MB | 2,053 MB |
