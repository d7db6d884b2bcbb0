# WatchBatches

## Problem

500 streams that follow 8,000 writes/s receive 4 million events/s, or 8 GB/s of etcd responses. A member compresses a block once for 100 subscribers, but each subscriber decodes it. One microsecond per event at the subscriber is four cores, so decoding cost decides the format.

## Protocol

The call is etcd's watch protocol with the events field compressed. The Go client is an adapter under `clientv3.NewWatchFromWatchClient`, so multiplexing, progress and resumption are clientv3's own code, and the server uses the same cursors as for etcd's call.

The first subscriber that reaches an event decides where its block ends, and the others follow those boundaries. Staggered subscribers would each end a block, so all wake at the same multiple of 20 ms. Blocks of 4 events take 1,575 bytes per event, and blocks of 40 take 988.

Deltas against a key's previous version would be far smaller, about 150 bytes, but a subscriber does not have that version: half of the writes go to uniformly chosen keys among 2 million. With `prev_kv` the previous value is in the same block, and costs only 64 more bytes.

## Compression

One goroutine, blocks of 40 generated events of 2,092 bytes, minimum of 9 runs on a busy machine. The ranges span repeated measurements.

| Codec | Bytes per event | Encode, ns | Decode, ns |
|---|--:|--:|--:|
| zstd, fastest | 576 | 8,900 to 13,200 | 3,200 |
| S2 | 808 | 3,500 to 5,300 | 1,700 to 2,100 |
| MinLZ, fastest (commit f6fd64d uses it) | 804 | 3,900 to 5,300 | 1,500 to 2,000 |
| Fixed 32-bit tokens, matches of 8 bytes or more | 907 | 5,400 to 6,900 | 860 to 980 |
| **The same, 16 bytes or more** | 942 to 988 | 6,600 to 7,100 | 530 to 550 |
| The same, 24 bytes or more, distance at least 256 | 1,910 | 2,500 | 340 |

MinLZ came first, and its decoder was 28 to 40% of the load generator's profile. The time follows the number of tokens, so we took it to be mispredicted branches, and wrote a format in which a token is one word and almost always copies a fixed 32 and 64 bytes. It is pure Go. A minimum match of 16 bytes halves the tokens, from 114 to 58 per event. We also guessed that store forwarding from near matches mattered; a minimum distance of 256 gained about 10%, within the noise, and was dropped.

The price is 20% more bytes than MinLZ, and a decoder to write in other languages. The fixed-token format was measured only on generated values, and its minimum match was chosen on them. On shuffled events of the real trace (3,906 bytes each) we have only the library codecs: MinLZ 959 bytes and 2,600 ns, zstd 773 bytes and 3,400 ns.

## Allocation

A faster decoder was not enough. With 500 subscribers in one process, 8,000 writes/s failed on an idle 32-core machine in all six runs, with a delivery p99 of 1 to 9 s.

| Finding | Change |
|---|---|
| gRPC's buffer pool has no size between 32 KiB and 1 MiB, and clears the whole buffer: 7% of the profile | The client copies a message into its own pooled buffer |
| 9 GB/s of allocation in a small heap ran the collector continuously, scanning thousands of stacks | `revbench` reserves untouched heap for each subscriber, at first 1 MiB |
| Once a subscriber is behind, clientv3 buffers without bound. The heap grew to 4 GB, page faults slowed decoding further, and it did not recover | `ReleaseResponse` returns a response's memory for reuse. It is optional, because ordinary clientv3 events may be retained |
| The variant with longer intervals and larger responses was the best of the failing ones | Blocks cover 20 ms instead of 10, and a response holds twice as much |

The last two were made together. After them a delivery cost the generator 3.1 µs, verification included, but only one of seven runs at 8,000/s held, with a p99 of 92 ms. The others fell seconds behind and stayed there, and so did two runs that started at 6,000/s without a ramp.

We suspected that subscribers which leave the feed make the member compress again, but its CPU per write hardly rose. The collector's trace showed the cause: with the host nearly full, a mark phase in the generator took 250 to 700 ms, and the backlog that it left enlarged the heap for the next one. Five members on a 32-core host, 20,000 objects, steps of 5 s, one run each, delivery p99 in ms:

| Generator | 6,000/s | 8,000/s |
|---|---|---|
| Default collector, after a ramp (two runs, steps of 6 s) | 74, 72 | 3,539, 5,374 |
| `GOMAXPROCS=18` | 49 | 573 |
| `GOGC=off` | 38 | 72 |
| Both | 51 | 96 |

`revbench` at 5eb274d therefore reserved 16 MiB per subscriber, which made collections rare. Three runs at 8,000/s then had a p99 of 51, 45 and 44 ms. They lasted 10 s each, probably without a collection; a long run will contain some. One of the next three runs fell 10 s behind.

## Backpressure

The reserved heap hid the cause. `ReleaseResponse` recycles memory only while a subscriber keeps up: clientv3 receives and decodes regardless of the application, so a late subscriber turns its backlog into decoded heap, and that makes it later.

| Option | Objection |
|---|---|
| Let clientv3 queue compressed responses, and decode on delivery | Still unbounded, at a third of the rate |
| Stop receiving on the shared stream | A watch that the application does not read would block its others |
| **One stream per watch, which receives only after the application has taken the previous events** | Chosen. At most two responses are decoded, and the backlog stays on the member, where subscribers share it. clientv3 still does the resumption |

gRPC is a second queue: its adaptive window grows to 16 MiB per stream, and the generator's live heap still reached 1.5 GB on an overloaded host. The generator now sets a window of 1 MiB. A real subscriber has one stream, and needs no such setting.

Two changes on the member reduce the bytes:

- Blocks were cut at 49 events although an interval has 160. They now hold up to about 200, which takes generated events from 909 to 827 bytes.
- A subscriber that polled a millisecond after the first one ended a block of its own with the few events of that millisecond, at 1,345 bytes each. It now leaves them to the next interval.

All changes together, without reserved heap, on an idle 32-core host with five members and 100,000 objects, steps of 8 s, commit c7e3958, two runs. We did not measure them separately.

| Writes/s to 500 streams | Delivery p99, ms | Generator, µs per delivery |
|--:|---|--:|
| 8,000 | 46, 35 | 2.8 |
| 10,000 | 80, 82 | 2.8 |

A run of 40 s at 8,000/s (commit c634ea4) had a p99 of 43 ms, and 123 ms in its worst second. Decompression is 32% of the generator's profile, gRPC's reader 16% and verification 14%.

## Bytes on the wire

Across machines, a member's link of 200 to 330 MB/s was the limit. 100 subscribers at 8,000 writes/s would need at most 410 bytes per event. Bytes per event in blocks of 160, for generated events with storm's key distribution, the real trace in its own order, and 27 parts of the trace interleaved like a larger cluster. The rows marked * are sizes from a model of the encoder.

| Method | Generated (2,133) | Trace (3,027) | Interleaved (3,751) | Decode, µs |
|---|--:|--:|--:|--:|
| Fixed tokens, blocks of 40 | 909 | 576 | 1,242 | 0.5 to 0.8 |
| **Fixed tokens** | 827 | 492 | 1,075 | 0.4 to 0.8 |
| Four match candidates; encoding takes 2.3 times as long | 761 | 470 | 1,003 | |
| A window of 1 MiB instead of 128 KiB* | 769 | 340 | 777 | |
| That window and Huffman-coded literals* | 594 | 292 | 668 | |
| That window, reaching into the stream's earlier blocks* | 688 | 234 | 524 | |
| The same with four candidates and Huffman coding* | 462 | 168 | 367 | |
| **Zstandard, fastest** | 579 | 209 | 523 | 1.2 to 2.2 |
| Zstandard, blocks of 320 | 564 | 170 | 433 | |

- References to what the stream has already seen gain little over Zstandard, need 1 MiB of state at both ends, and tie a block to its predecessors. Half of the writes go to keys that the stream has not seen recently.
- Doubling the block for subscribers that are behind gains 3 to 19%, and needs a second set of blocks. Blocks read from storage are larger anyway.
- A fixed copy of 128 bytes per token instead of 64 was no faster on the trace, and 23% slower on generated events.

Zstandard is the better format for a real subscriber, to whom 2 µs per event is under 2% of a core. For 500 subscribers on one host it would cost 5 more cores, which that host does not have. So both stay, and nobody configures it: a client on loopback gets fixed tokens, and a remote one gets Zstandard if it announces support. On generated values, 8,000 writes/s still need 460 MB/s per member, so on those links the target needs replicas; the sizes predict about 4,000/s without them.

## LZ4 in place of the fixed tokens

`aa2f708` deleted the fixed-token format, a codec of our own. With only Zstandard, the p99 at 8,000 writes/s rose from 33 ms to 606–1,278, and decoding took half of the generator.
Library codecs on one goroutine, 60 distinct blocks of 160 events, two runs on a busy host:

| Codec | Generated: bytes of 2,127 | Encode, µs | Decode, ns | Trace: bytes of 3,196 | Decode, ns |
|---|--:|--:|--:|--:|--:|
| Fixed tokens | 775 | 7.2–7.6 | 460–630 | 529 | 490–680 |
| Zstandard, fastest | 544 | 7.7–8.6 | 1,490–1,710 | 238 | 1,040–1,400 |
| The same without entropy coding of literals | 675 | 9.3–9.6 | 1,630–1,660 | 272 | 690–950 |
| S2 | 736 | 4.1–4.2 | 1,610–1,680 | 325 | 1,160–1,220 |
| MinLZ, lowest level | 754 | 3.2–3.9 | 1,350–1,460 | 348 | 830–840 |
| Package `delta` without a base | 718 | 15 | 2,640–2,780 | 301 | 930–1,120 |
| **LZ4** (`pierrec/lz4`) | 819 | 8.1–9.1 | 660–800 | 481 | 690–700 |
| **LZ4, 8 match candidates** | 666 | 16 | 710 | 378 | 560–570 |

The first table of this entry had not included LZ4, which would have saved us writing a codec. Checksums were already off, and decoding already reused its buffers.
A stream gets LZ4 unless its own connection is [congested](response-compression.md), so the client's address no longer matters.

LZ4 alone did not help: the p99 was 508, 1,737 and 754 ms on an idle 32-core host. The sizes of 690 to 740 bytes per event showed that about half of the streams had changed to Zstandard.
The generator stalls for 200 ms at its start, the detector took that for a full link, and the costlier format then kept the generator behind. Two changes ended that: a connection does
not inherit the congestion of others here, and [the detector is stricter](response-compression.md#a-client-without-a-processor).

Five members and 350 streams on 20 cores, 20,000 objects, 8,000 writes/s, three alternating runs of 4 s:

| Version | Bytes per event | Generator, µs per write | Member, µs per write | Delivery p99, ms |
|---|--:|---|---|---|
| `a0e6e88` | | 1,009, 938, 995 | 247, 222, 236 | 55, 43, 76 |
| LZ4 and the stricter detector | 880 | 942, 921, 946 | 226, 214, 235 | 44, 42, 52 |
| **And 8 candidates from 32 subscribers on** | 717 | 874, 871, 841 | 244, 233, 252 | 50, 57, 44 |
| And a pooled read buffer of 128 KiB, and a fast path for protobuf tags (not kept) | 717 | 880, 839, 797 | 222, 245, 232 | 53, 58, 45 |

With 500 streams and 100,000 objects on an idle 32-core host, `48c140d` had a p99 of 1,081, 44 and 38 ms in steps of 4 s after a warm-up of 1 s. In the first run, on a new machine with 3% steal time,
the generator itself was 295 ms late, and the warm-up left a backlog; its median was 33 ms, and no stream changed its format noticeably.
With the default warm-up of 3 s and steps of 6 s, five runs had 37, 39, 35, 36 and 35 ms. Their warm-ups had 135 to 737 ms.

## Why 500 caches do not keep up

`--watch-cache` in this workload has a p99 of 6 to 7.6 s, which is the backlog of a saturated generator. A cache of 100,000 objects takes 5.4 µs of CPU per event, with garbage collection,
or 4% of a core at 8,000 writes/s. 500 of them need 21 cores before verification and gRPC. A batch is decoded into one reused buffer, whereas a cache must find the key, read a previous value
that has left the processor's caches, and allocate a new one that outlives the response. Applying the delta is 3% of the generator's profile, and marking 17%.
Touching the entries and values of 16 events in advance gave 4.7 to 5.2 µs against 5.4 to 5.9, and was not kept.
