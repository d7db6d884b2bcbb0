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

## Memory with a full window

A soak of storm-mixed ended at 953 MiB of anonymous memory, still rising by 1 to 2 MiB a minute 18 minutes after expiry had
begun. Heap profiles of `BenchmarkWindow` at full size, and of a freshly loaded server for the last row, account for it:

| Live heap, MB | Before | After | Grows |
|---|--:|--:|---|
| Index: 2 million live keys, about 62 bytes each | 125 | 125 | With the keys |
| Index: 1.4 million tombstones | 60 | 60 | During the first hour |
| Tables of packed files | 45 | about 15 | Once expiry starts, until dead survivors are reclaimed |
| Marks | 10 | about 4 | Before: for as long as survivors age, up to 16 bytes per key |
| Buffers of log files | 16 to 33 | 49 | No; they are now reused |
| Recent events, the Raft log's cache, hot values, connections | about 150 | about 150 | No |

The engine does not leak, but its heap grew from 233 to 280 MB between the first and the second window, and the collector's
default of twice the live heap doubles that. Most of it is a step when the loaded objects expire, which matches the soak's step from
829 MiB. After it, dead survivors add a quarter to the tables, and the marks grow. By estimate that is under 1 MiB a minute, so
it may not explain all of the soak's rise. The doubling is also why about 420 MB became 1 GB.

| Change | Gain by itself | Cost |
|---|---|---|
| A table stays in the varint encoding of its footer, with an anchor every 16 entries | 6.5 instead of 16 bytes per survivor | A cold lookup takes 0.8 instead of 0.5 µs. An anchor every 8 was no faster |
| Marks of a packed file are spaced by offset, not by address | They no longer grow with age | |
| The collector's percentage is 320 MiB over the live heap, between 50 and 100 | The heap's goal falls from 2 to 1.8 times the live size at 400 MiB, and to 1.5 times from 640 MiB | As many collections per second with a full window as in a fresh store, instead of a fifth fewer |

A fixed memory limit was rejected, because a store with more keys would then collect continuously. A lower fixed percentage
would add collections to small stores, whose latency they affect and whose memory does not matter.

Over ten windows at a tenth of the size, the engine's heap is 85.6 to 86.7 MB from the second on, without a trend.

| Engine's live heap at full size, MB | After one window | After two |
|---|--:|--:|
| storm-mixed, 2,000 writes/s | 267 | 288 |
| trace, 2,000 writes/s; its keys are twice as long | 398 | 412 |
| storm-mixed, 8,000 writes/s; 5.8 million tombstones | 494 | 519 |

With 150 MB for the rest of the server, the collector's goals for these three would be about 0.8, 0.9 and 1.0 GB. Those are
estimates; the last one leaves no room for stacks and the runtime, so a whole hour of storm-mixed at 8,000 writes/s probably exceeds
1 GB. Tombstones are what remains to be saved: each costs as much as a live key, for an hour.

The percentage now falls further, as far as 20, if the heap would pass 800 MB, but only while collections stay a second apart. An unconditional 20
would more than double the collector's work for a large store at its capacity. One sole member on 8 cores then ran storm-mixed at 24,000 writes/s
with a window of 20 minutes, which holds as much as an hour at 8,000; it refused 2% of them. It had 1.23 to 1.34 GB at that rate, and 1.06 to 1.09 GB
in the second minute at 8,000 writes/s afterwards (commit `8e19214`). So the target is still missed there. The run without the change
[collapsed](overload.md), so the change's own gain is unknown.

## Smaller tombstones

The run above could not be repeated: six contended cores held only 5,000 to 17,000 of the 24,000 writes/s. So a sole member got 2 million objects and 3.5 minutes of
storm-mixed, and then an hour's 5.76 million tombstones, from Txns that each created and deleted 64 keys of the workload's form. Each run restarts from a copy of that directory with
`--history-retention 400s`, and serves storm-mixed at 8,000 writes/s for 200 s while the earlier history expires. That is not a real hour: the window has few files, and the tombstones
start to expire only in about the last 15 s, at 20 times the real rate.

A heap profile had 389 of 589 MiB in the index, about half of that in slots. The live heap also rose briefly, by 100 to 220 MB. The paced job that writes the index file holds a snapshot,
and so kept the old copy of every leaf that was replaced meanwhile. Two changes follow:

- **Packing.** A tombstone's head never changes. It now takes 8 bytes, relative to its leaf's oldest tombstone, instead of a slot of 24. One that is too far from that keeps its slot.
- **Releasing.** The scan for the index file drops each leaf that it has passed.

Memory was sampled every 5 s. Each figure is one verified run, on cores shared with the generator.

| Streams, connections | Variant | Anonymous memory, MB: median | Peak | Peak live heap | Collections | CPU per revision, µs |
|---|---|--:|--:|--:|--:|--:|
| 100, 60 | Before (`8fa0d1e`) | 975 | 1,192 | 836 | 222 | 441 |
| | Packing | 885 | 964 | 630 | 174 | 439 |
| | **Packing and releasing** | 885 | 923 | 574 | 173 | 444 |
| | Also a heap target of 700 instead of 800 MB | 819 | 868 | 556 | 242 | 448 |
| 500, 300 | Before | 1,064 | 1,191 | 865 | 217 | 447 |
| | **Packing and releasing** | 920, 912 | 1,027, 959 | 606, 622 | 221, 204 | 373, 483 |
| | Also the target of 700 MB | 890 | 971 | 585 | 232 | 449 |

The 1,027 MB is a single sample, after the load had ended and during the accelerated expiry; under load that run peaked at 980. Both runs of its row were short of CPU and refused 1 to 2% of the writes.
The lower heap target was not kept: it saves only 25 MB with all streams, and adds 40% more collections where it saves more.

The first packing (`4b07323`) converted every slot to a `Head`, and packed a leaf whenever half of its slots held tombstones. The second works on slots, and packs after 48 deletions or the last one.
Ranges of three or four runs, with the unchanged code beside each, because the host's speed varied:

| | Before | First | Before | Second |
|---|--:|--:|--:|--:|
| `BenchmarkWindow/mixed`, scaled down, on one core: apply in the second window, µs per write | 47–49 | 53–55 | 23–32 | 18–24 |
| Deleting 200,000 keys in one range, µs per key | 0.86–1.00 | 1.07–1.65 | 0.56–0.82 | 0.76–0.87 |

Fuller leaves would save little, because their arrays have no spare capacity. Most of a tombstone is now its key. Dropping that too would make lookups and insertions
read records, so it was not built. Memory therefore still grows with the deletions in the window, and faster with longer keys.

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
