# Encoding values in the segment engine

## Problem

Two million objects of 2 KB and an hour at 2,000 writes/s are 4 + 14 GB raw, and must fit 3.7 GB: 4 GB less the Raft log.
Every write also loads its previous value, on the serial apply step, so decoding is as critical as size.

A delta against the previous version averages 150 bytes. The rest of the budget goes to the versions that are not such
deltas, called *full* here: the first of a key, every 16th, and the one that expiry keeps.

Unless stated, figures are from a harness that drives the engine alone with the load generator's keys and values (half
Zipf, half uniform). The host was shared and overloaded (load average 20 to 100 on 32 cores), so sizes are exact and times
are pessimistic and vary by 30%.

## First attempt: one template per resource

Each file stored the first value of each key prefix raw, and encoded later full values against it (commit 893d5c8).
With 200,000 objects and a full window it levelled off at 428 to 442 MB, which is 4.3 GB at full size: a miss. It was also slow.
The profile showed the time in mispredicted branches over many short copies, not in memory traffic, so fewer and longer
matches would gain space and time together.

## Encodings of a full value

Bytes per value and microseconds to encode and decode. "Trace" is the first and every 16th version of each object in the
Kubernetes trace (1,522 bytes on average). Dictionaries are random values from the first quarter, and are tested on the rest.

| Encoding | Generated | Encode, decode | Trace | Encode, decode |
|---|--:|--:|--:|--:|
| raw | 2053 | | 1522 | |
| minlz | 1051 | 6.9, 2.5 | 908 | 2.9, 1.1 |
| own codec, no base | 1109 | 17.6, 5.4 | 937 | 8.6, 1.9 |
| 128 KiB dictionary, 8-byte hash | 898 | 14.5, 4.7 | 492 | 4.3, 1.3 |
| and a second hash of 32 bytes | 767 | 17.6, 2.6 | 475 | 6.2, 1.2 |
| **and copies within the value** | **765** | 20.2, 3.5 | **392** | 5.7, 1.2 |
| the same with 32 KiB | 786 | 23.0, 3.7 | 468 | 12.0, 1.8 |
| the same with 256 KiB | 772 | 20.2, 3.6 | 367 | 13.9, 2.0 |
| 128 KiB, both hashes, matches of at least 16 bytes | 781 | 16.8, 1.7 | 565 | 10.6, 1.3 |
| zstd, fastest level, 128 KiB dictionary | 657 | 30.5, 12.7 | 337 | 12.6, 5.2 |

The long hash matters for repetitive text: it cut the copies per generated value from 120 to 65. zstd is 14% smaller, but
decodes four times slower, and nearly every write decodes one full value. Huffman coding of our output would save 21% on
generated values and 9% on the trace; it was not needed for the target, so its decoding time was not spent.

The copy of the trace became unreadable after this experiment. The finished engine has therefore not been measured on it;
the template version stored 338 bytes per event (3,461 raw) and 828 per live object.

## Decision

One codec serves both cases: its base is the previous version or the dictionary. A dictionary is sampled from the last
sealed file, every 16 files, and also holds 128 keys whose prefixes records refer to. It is a function of the log, so members
agree on it. With it the same run levelled off at 332 to 338 MB (dictionary, key prefixes and 8-byte minimum matches
together; they were not measured apart).

Leaving the key out of delta records would save somewhat more than prefixes do. It was rejected because filtering a scan by
key, and replay at start, would then have to walk a chain for every record.

The price of a dictionary is that it copies user data, so a purge must replace it and re-encode the files that use it.
It records the oldest revision that it sampled, which confines that to the expired files and the 16 log files after them.

## Encoding on the apply step

The design called for encoding in parallel, off the apply step. It runs inline instead. A delta takes about 5 µs, less than
waking a thread, and a record whose size is known at once has its final address at once: no second index update, no
queue of pending values, and identical files on every member. The cost is a serial 20 µs for each created 2 KB object.

## Loading the previous value

| Change | Gain by itself |
|---|---|
| Memory mapping instead of `pread` | At 8,000 writes/s on a 4-core machine, `pread` was 0.4 s of the 1.25 s in `Get`. The mapping was first an optional interface, and a file wrapper in the server hid it; it is now a method of `vfs.File` |
| A cache of the values of hot keys, in event scans | CPU per replayed event 11.9, 10.5, 10.0 µs before and 8.9, 8.0, 8.0 after. The writer has a second one, not measured alone |
| Parallel prefetch of 32 keys on 4 goroutines | None: about 21 µs of apply time per write, no better than serial, and more CPU. Waking a thread took 70 µs. It now starts at 48 keys |
| Workers that claim tasks, instead of fixed shares | Apply time 22.7, 22.7, 24.7 µs before and 21.7, 20.5, 20.3 after, on the overloaded host. A first version kept one arena per worker and made scans up to twice as slow, because the fastest worker filled its arena and skipped the rest |

At full size, `Get`, `Append` and `Publish` together take 21 µs per update in batches of 8, and 24 µs while expiry runs.
