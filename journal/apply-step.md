# The serial apply step

## Problem

Every member applies every write on one goroutine. That took 17 to 24 µs a write, and 40,000 writes/s allow 25
([write-path.md](write-path.md)); 80,000 allow 12.5. Loading 2 million objects was limited to 28,000 a second by the same
goroutine, which encoded each full value.

```sh
go test ./internal/mvcc -run '^$' -bench 'Apply|List|LargeCommand' -benchtime 1x -mvcc.objects 2000000 -mvcc.directory DIR
```

`BenchmarkApply` replays 100,000 delta commands on the production engine, with 2 million objects and a million earlier updates.
It has no watchers and builds no responses. Its figures are from a shared 32-core virtual machine, where the same binary
varies by a quarter between runs. Small changes were therefore compared inside one run, switching variants at random every
48 or 192 writes.

The profile for single writes, at 18 µs each:

| Share | Work | Limit |
|--:|---|---|
| 36% | Rebuilding the previous value | Cache misses on about 60 copies from a dictionary, then one miss and one 2 KB copy per delta |
| 17% | Three index searches: for the value, for the link of the new record, and to store its address | Cache misses of the first |
| 11% | Encoding every 16th version in full | Cache misses in the dictionary's hash tables |
| 7% | Expanding the command's delta, and hashing the value | Writes to newly allocated memory |
| 29% | Decoding commands, allocation, the record and its checksum, publishing | |

Two suspects were cleared. An update copies no index node. And hashing is under 3%.

Batches of 200 were hardly faster (17 to 19 µs) although they loaded previous values on 8 goroutines. The serial step searched the
index again, now with every node in another core's cache, and still expanded, hashed and encoded each value.

## Roofline

Only this must be serial: assigning the revision and the address, the record's checksum (seeded with the address), and two stores
into the index. With cached data that is under 1 µs, as the tombstones of a range deletion show. Everything else depends only on the
key's current version. The total cannot fall much, because nearly every member has a watcher that needs both the old and the new value: 4 KB
of new memory and about 100 cache misses, at 70 to 190 ns each on this machine.

## Decision

`Prefetch` became a preparation step. For each key it finds the index slot, decodes the newest record, rebuilds the value, asks the
state machine for the probable next value (`PredictPut`, which expands and hashes the delta), and encodes that. The serial step uses
a result only if its inputs are unchanged, and otherwise computes it as before. So a wrong prediction costs time and cannot change a
byte; `TestParallelPrefetchChangesNeitherStateNorFiles` compares hashes, events and file digests between batch sizes. Small batches
take the same path on one goroutine.

| Option | Why not |
|---|---|
| Apply the first writes while workers prepare the later ones | Not built. It would hide most of the 3.8 µs of waiting below, but workers would read the index while it changes, and 8 µs already meet the stretch budget |
| Prepare when an entry is appended, before it commits | Not built. It takes about 10 µs off a path of 2 ms, and adds a goroutine wake-up per entry on a host that is short of CPU. [processor-limit.md](processor-limit.md) measures it |
| Skip the values unless a watcher needs them | In the storm one does, on every member. It would also drop the check of the delta against the local base |

## Results

"Before" has the same value codec, so this is the change's own gain. The state hashes are equal.

| Batch | Before: µs, allocations, bytes per write | After | CPU µs per write, before and after |
|--:|---|---|---|
| 1 | 18.3; 7.4; 5,175 | 20.5 and 16.1; 7.2; 4,790 | 19; 21 and 17 |
| 3 | 18.4; 4.0; 4,947 | 18.2 and 13.8; 3.9; 4,572 | 20; 20 and 15 |
| 16 | 20.5; 2.7; 4,859 | 20.2; 2.8; 4,518 | 22; 31 |
| 200 | 19.2; 3.5; 5,234 | 8.3 and 8.6; 2.3; 4,486 | 43; 26 and 27 |

Small batches gained nothing that these runs can show. Of the remaining allocations, two are the old and the new value.

Five members and the generator on an idle 32-core host, 300,000 objects, steps of 4 s, three alternating runs. Only the number of workers differs:

| Preparation | Delivery p99 at 32,000/s, ms | At 44,000/s | Member CPU per write at 32,000/s, µs | Load of the objects, s |
|---|---|---|--:|---|
| Always serial | 26.6, 23.0, 24.6 | 67.6, 46.1, 58.4 | 129–130 | 9.3, 8.7, 8.1 |
| One worker per 24 keys, from 48 | 17.9, 16.9, 18.4 | 51.2, 38.9, 58.4 | 131–133 | 6.3, 6.2, 6.2 |
| **One per 8 keys, from 16** | 17.4, 15.9, 15.6 | 35.8, 29.7, 31.7 | 136–139 | 6.0, 5.7, 6.0 |

The benchmark disagrees at the threshold: 16 keys on two workers took 20 µs each, against 16 on one. We followed the cluster, and did not try
thresholds in between.

## Small changes, each by itself

| Change | Gain per write | Kept |
|---|---|---|
| All keys of a batch descend the index together, and each node's cache lines are touched first | 1.3 µs in batches of 2, 0.2 in batches of 24 | Yes |
| Touching the newest records before decoding them | 1.5 µs in batches of 2, none in larger ones | Yes |
| The hot-value cache keeps an expanded value instead of a copy; the state hash reuses the command's hash of the value | About 380 bytes and one hash of 2 KB; the time was not measured apart | Yes |
| Parsing a delta first and touching its sources with ordinary loads | None in one form. In another, a full value took 3.4 µs instead of 4.3, and a write the same | No |
| The same with `PREFETCHT0`, in assembly | 4.3 to 2.7 µs per full value, 0.7 µs per write. That is under 1% of a member's CPU per write, for a second parser and assembly | No |
| Fixed copies of 32 and 128 bytes, or plain `copy` | None | No |
| Transparent huge pages for the whole heap | None. The data files were already mapped with huge pages | No |

## What remains

[apply-pipeline.md](apply-pipeline.md) continues from here, and reverses two of the decisions above.

At 200 writes a batch, 3.8 of the 8.3 µs are the preparation (22 µs of CPU over 8 workers, plus waking them). By a profile of only 44 samples, the 4.4 serial µs are mostly
first accesses to lines that a worker wrote or that are in no cache: the index slot (0.9), the command (0.8), the prepared entry (0.5), the
search for the key's dictionary prefix (0.4) and the log buffer (0.4). Creations and deletions still copy their index path in the serial step. Ten million
objects were not measured.

## A mistake

A cursor into the index is valid until its leaf changes, which insertions, copies and pruning record. A leaf of very long keys can also split
without an insertion, and the first version missed that. We found it by reading, while looking for the cause of an unrelated test failure.
