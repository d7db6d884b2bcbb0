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

`revbench` therefore reserves 16 MiB per subscriber, which makes collections rare. Three runs at 8,000/s then had a p99 of 51, 45 and 44 ms. They lasted 10 s each, probably without a collection; a long run will contain some. The stall is a property of 500 subscribers in one process, not of the members. The margin on one host stays small: the generator needs 12 cores and the members 13.
