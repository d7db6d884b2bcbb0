# Encoding values in the segment engine

## Problem

Two million objects of 2 KB and an hour at 2,000 writes/s are 4 + 14 GB raw, and must fit 3.76 GB: 4 GB less the Raft log.
Every write also loads its previous value, and a list decodes every value, so decoding is as critical as size.

The first finished engine met that with updates alone, but a real hour of storm-mixed came to about 4.3 GiB. Its encoding had
been tuned on generated values, because the Kubernetes trace was unavailable then.

## Method

`BenchmarkWindow` drives the engine alone with the load generator's workloads. It counts time in writes, so ten windows take
minutes and the sizes are reproducible:

```sh
go test ./internal/storage/segment -run '^$' -bench Window -benchtime 1x -v -timeout 1h \
  -window.objects 2000000 -window.writes 7200000 -window.count 2 -window.input kube-rollout.jsonl.zst
```

*Full size* below is that command, and *a tenth* its default sizes. A peak at a tenth varies by about 10 MB with the phase of
the 16 MiB files. `trace` is the real trace under many key prefixes, with the generator's 26-byte trailer and about 50 more bytes
of key. The replay repeats values, which flatters a dictionary slightly; the codec tables therefore train on the first third
of the trace and test on the rest. The host was shared and overloaded, so sizes are exact and times vary by 30% or more.

A *full* value is one that is not a delta against its key's previous version: the first of a key, every 16th, and the
*survivor* that expiry keeps.

## Where the bytes are

MB at the end of the run. The first column is the code before the changes below, at a tenth and multiplied by ten.

| Records | storm-mixed, before | storm-mixed, full size | trace, full size |
|---|--:|--:|--:|
| Live survivors | 1,470 | 1,316 | 1,070 |
| Dead survivors | 314 | 145 | 149 |
| Creations | 1,047 | 925 | 862 |
| Updates as deltas | 1,065 | 1,030 | 783 |
| Updates as full values | 94 | 83 | 89 |
| Deletions | 73 | 65 | 203 |
| Outside the window, not yet expired (does not scale) | 14 | 16 | 14 |
| Index file | 94 | 98 | 108 |
| Footers, dictionaries, manifest | 17 | 15 | 14 |
| **Peak**, with a second index file while it is replaced | **about 4,280** | **3,716** | **3,436** |
| Of the records, headers and keys | 580 | 565 | 980 |

The Raft log adds up to 0.24 GB: 128 MiB that it retains, and three files of 32 MiB that are partly obsolete, active or spare.

The miss came from storm-mixed's creations, which are a fifth of its writes and cost 3.4 times as much as an update. Full
values are two thirds of all bytes. Re-anchoring, checkpoints and the lag of expiry, the first suspects, are 5% together.

| Workload | Peak before, MB | Peak after, MB | Target with the log, MB |
|---|--:|--:|--:|
| storm, a tenth | 377 | 334 | 400 |
| storm-mixed, a tenth | 437 | 382 | 400 |
| trace, a tenth | 372 | 343 | 400 |
| storm-mixed, an hour at 8,000 writes/s, full size | not run | 10,228 | 12,000 |
| storm-encrypted, a tenth | 1,938 | 1,934, or 1.07 times raw | 1.3 times raw |

The margin for storm-mixed is 1%, and each further million writes in the window add 0.29 GB.

A later check found no growth since `a0e6e88`. After `revbench scenario fill --objects 200000 --fill 720000`, a member of that release had 402.5 bytes of
storage for each revision, and one of `b848b8a` 400.8. The Raft log took 235 MB in both.

## What was changed

None of these changes the format, so members of both versions read each other's files. Each row adds to those above it.
Payloads are bytes per full value in the codec test.

| Change | Generated | Trace | Cost |
|---|--:|--:|---|
| Before | 662 | 417 | |
| A match that extends backward over earlier ones replaces them | 646 | 409 | |
| also if up to 3 of their bytes remain as a literal | 635 | 406 | |
| Where a match ends, look up the 32 bytes that straddle its end | 610 | 405 | One more cache miss per match |
| A dictionary of 256 KiB instead of 128 | 605 | 351 | It lasts 32 files instead of 16, so that reads touch no more dictionary bytes; a purge re-encodes up to 16 files more |
| A table of 2^18 long strings instead of 2^16 | **584** | **349** | 1 MB of memory |
| Not taken: 512 KiB | 582 | 324 | Twice the cache footprint, and 4 ms to index on the apply step |

The generated values gain from the parse and the trace gains from the dictionary: either input alone would have led to half
of this. Copies per value fell from 64 to 40 and from 39 to 31, and decoding time follows them. Microseconds, as the median
of 15 alternating runs, with 1.8 MB of dictionaries in use:

| | Generated, before | After | Trace, before | After |
|---|--:|--:|--:|--:|
| Decode a full value | 4.3 | 2.7 | 2.5 | 2.1 |
| Encode a full value | 17.3 | 22.9 | 9.4 | 12.7 |
| Encode a delta | 4.2 | 4.4 | 6.1 | 6.4 |
| Bytes per delta | 157 | 146 | 109 | 105 |

So updates and lists are faster, and creations and expiry slower. Three smaller changes followed:

| Change | Gain by itself | Cost |
|---|---|---|
| 1,024 key samples instead of 128 | 4 to 6 bytes per generated record in the window, 8 to 11 on the trace | Three more comparisons per write |
| Reclaim dead survivors from 10% instead of 20%, if that copies at most 3 KiB per dead record | storm-mixed at a tenth: 401 to 381 MB | 1,824 instead of 1,430 bytes written per write |
| Decode one-byte lengths without a branch | Generated full values decode 20% faster | None; no change on the trace |

A plain 10% threshold also took storm-encrypted from 1,934 to 1,876 MB, which it does not need, and from 7,000 to 9,400 bytes
written per write, which its latency cannot afford. The bound per dead record leaves it unchanged.

A run of ten windows found a slow rise that three did not show: 381 MB in the third and 392 in the tenth. Expiry stores a
survivor in full, but its delta depth kept counting, so rarely changed keys reached the limit too. The writer now restarts the
depth if the previous version is at or below the base revision, which, unlike the progress of expiry, is the same on all
members. Windows 3 to 10 then peak at 382 to 384 MB.

## What was not taken

| Option | Generated | Trace | Why not |
|---|---|---|---|
| Chains of at most 7 deltas, or 31, instead of 15: payloads of all updates | +12%, −4% | +48%, −9% | 31 saves 1% of the store and doubles the worst read |
| Huffman coding of payloads: full value; delta | 584 to 461; 146 to 122 | 349 to 303; 102 to 88 | New format, and a second decoding pass on every read |
| The dictionary as a second base of deltas | 144 to 110 | 110 to 76 | New format. The proposer's delta could no longer be stored as it is, because the dictionary may change before it is applied |
| A creation as a delta against the neighboring key | None: 721 against 564 | 309 to 148 | New format, and expiry and purge would have to track references between keys |
| A dictionary assembled from the frequent 32- or 48-byte strings of 1 MB of samples (first parser) | 662 to 625 or 541 | 417 to 462 or 451 | It reconstructs the generator's corpus, and loses the structure of real objects |
| Sampling only values that the dictionary so far encodes badly | | 417 to 390 at 128 KiB, none at 256 | |
| Searching every second or third position | Same size, no clear gain in time | 349 to 367 or 382 | |
| An 8-bit tag in each hash slot, to skip loads | 9 to 18% faster in the median, none in the minimum | | Deltas were slower |
| Relative commit times and revisions in headers | About 8 of 56 bytes, by estimate | | New format for 2% |

A new format would stop an old member from receiving a new member's snapshot during an upgrade. If more space is needed, the
neighbor delta is the largest gain on real data, about 0.3 GB at full size, and Huffman coding the largest on generated values.

## Own codecs against libraries

Bytes, and microseconds to encode and decode, as the minimum of 7 runs. Libraries use their fastest level.

| Full value | Generated (2,048 raw) | Trace (1,540 raw) |
|---|--:|--:|
| MinLZ, which has no dictionaries | 1,123; 4.5; 2.0 | 915; 1.9; 0.8 |
| `internal/lz` | 1,767; 3.8; 1.0 | 1,187; 2.9; 0.5 |
| zstd | 850; 16.6; 7.7 | 776; 13.2; 5.7 |
| S2 with its largest dictionary, 64 KiB | 776; 6.5; 3.1 | 451; 3.2; 1.1 |
| zstd with our dictionary | 621; 17.7; 8.3 | 326; 11.8; 4.7 |
| **`internal/delta`** | **584; 9.4; 1.1** | **350; 5.5; 0.8** |

| Delta against the previous version | Generated | Trace |
|---|--:|--:|
| S2 with the base as its dictionary | 154; 7.3; 1.9 | 121; 14.0; 2.7 |
| **`internal/delta`** | **145; 2.8; 0.8** | **103; 5.6; 1.5** |

| Event of the trace in a `WatchBatches` block | 40 shuffled (3,536 raw) | 160 shuffled | 40 in order (2,278 raw) |
|---|--:|--:|--:|
| zstd | 730; 9.9; 2.2 | 581; 8.9; 1.9 | 274; 4.1; 1.0 |
| MinLZ | 905; 4.5; 1.9 | 725; 4.2; 1.7 | 338; 1.7; 0.7 |
| `internal/delta` without a base | 940; 8.9; 2.2 | 727; 7.9; 1.9 | 350; 3.4; 0.8 |
| **`internal/lz`** | **1,204; 5.9; 0.8** | **1,087; 7.2; 0.7** | **466; 2.5; 0.4** |

Both packages stay. For storage, only zstd is as small as `delta`, and it decodes six to eight times slower. For
[blocks](watch-batches.md) that hundreds of subscribers decode, `lz` is 1.9 to 2.4 times faster than anything else, at a third
to a half more bytes than MinLZ. They cannot merge: `lz` owes its speed to fixed tokens that can address neither a base nor a
dictionary, and `delta` on blocks is no faster than MinLZ.

## Generated values against the trace

Generated values must not compress better than the trace. That had been checked against published figures from other encoders.
With ours, the generated median delta was smaller than the trace's, so the token that every update changes is now 4 bytes
longer. The sizes of the window above include that; the codec tables do not. A unit test holds these limits.

| With `internal/delta` | Trace | Generated |
|---|--:|--:|
| Ratio without a dictionary | 1.97 | 1.73 |
| Ratio with a dictionary | 5.2; creations alone 4.2 | 3.6 |
| Delta: mean, median, 90th percentile | 115, 57, 340 | 151, 57 (was 53), 570 |
| Mean delta in zstd blocks | 51 | 128 |

## Earlier decisions

**One template per resource** (commit 893d5c8) stored the first value of each key prefix raw, and encoded later full values
against it. With updates alone it levelled off at 428 to 442 MB at a tenth, against 332 to 338 with a sampled dictionary. It was
also slow: the time went to mispredicted branches over many short copies, which is why every later step sought fewer and
longer matches. The second hash, of 32 bytes, cut the copies per generated value from 120 to 65.

**A dictionary is a function of the log,** sampled from the last sealed file, so members agree on it. It copies user data, so a
purge must replace it and re-encode the files that use it. It records the oldest revision that it sampled, which confines
that to the expired files and the 32 log files after them.

**Every record has its key,** as a reference to a sampled prefix and the rest. Leaving it out of deltas would save more, but
filtering a scan by key, and replay at start, would then have to walk a chain for every record.

**A record is encoded before it is appended,** not in the background. A delta takes less time than waking a thread, and a record
whose size is known has its final address at once: no second index update, no queue of pending values, and identical files on
every member. Large batches are encoded in parallel while their keys are prefetched.

| Change in loading the previous value | Gain by itself |
|---|---|
| Memory mapping instead of `pread` | At 8,000 writes/s on a 4-core machine, `pread` was 0.4 s of the 1.25 s in `Get`. The mapping was first an optional interface, and a file wrapper in the server hid it; it is now a method of `vfs.File` |
| A cache of the values of hot keys, in event scans | CPU per replayed event 11.9, 10.5, 10.0 µs before and 8.9, 8.0, 8.0 after. The writer has a second one, not measured alone |
| Parallel prefetch of 32 keys on 4 goroutines | None: about 21 µs of apply time per write, no better than serial, and more CPU. Waking a thread took 70 µs |
| Workers that claim tasks, instead of fixed shares | Apply time 22.7, 22.7, 24.7 µs before and 21.7, 20.5, 20.3 after. A first version kept one arena per worker and made scans up to twice as slow, because the fastest worker filled its arena and skipped the rest |
