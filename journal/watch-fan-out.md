# Watch fan-out and coalescing

## Problem

The storm delivers each 2 KB write about 10 times, and the broadcast 500 times. `Publish` runs on the apply goroutine, the one serial stage of the write path, so its cost must not grow with the number of watchers.

## Fan-out

Only the last option was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| A queue per watcher (etcd) | Apply does work per delivery, and a watcher that stops reading needs a second mechanism anyway |
| One ring that every woken watcher scans for its range | A watcher of 1% of the keys reads 100 events for each that it sends. An idle watcher falls out of the ring and has to read storage although it missed nothing |
| **One feed per distinct range, found through an interval tree** | Chosen. The storm's 500 watchers have 101 ranges, so an event costs one tree lookup and two appends. A feed's boundary moves only when one of its own events is evicted |

The plan was to encode each event once into a buffer. That still copies 2 to 4 KB per event, only for gRPC to copy it again. So only the framing, about 100 bytes, is encoded once; a response is a list of framing and value slices. The bytes equal those of `proto.Marshal`, which a property test checks.

Profiles:

| Load | Share of one member's CPU |
|---|---|
| Storm at 8,000/s, all 500 streams on one member | `Publish`, with its wake-ups: 2.3% |
| Broadcast at 4,000 to 6,000/s, 100 streams a member | Socket writes 39%, the rest of gRPC's writer 12%, the stream goroutines (scheduling, encoding, `SendMsg`) 10% |

So the kernel's copy decides the broadcast, and little is left to gain above gRPC.

Two details are easy to get wrong, and have tests:

- The cursor of an idle watcher is not maintained. It must be moved up when the watcher is woken, or a watcher that was silent for an hour would be reported as compacted at its first event.
- A progress revision must not be *below* an event already sent either, because clientv3 resumes from it. So a request is answered only by a `Poll` that brings every watcher of the stream to the same revision. Answering with the revision at the time of the request would replay events.

## Coalescing

A send costs a system call and wake-ups at both ends. A fixed delay would be paid by every event, also on an idle cluster. Instead, all streams of a member share one rate limiter, and a stream waits *after* a send, for at most 10 ms. With N busy streams the interval becomes N divided by the rate, with no tuning per stream.

Measured on an otherwise idle 32-core AMD EPYC virtual machine: five members, 100,000 objects, steps of 4 or 5 s, commit 5638544. Each cell has two alternating runs, which is fewer than the three we would like. The first storm run had heavy CPU steal. Delivery p99 in ms:

| Sends/s without delay | Storm 8,000/s | 20,000/s | 40,000/s |
|---|---|---|---|
| Unlimited | 11.0, 6.1 | 73.7, 10.0 | 999, 49.2 |
| **12,500** | 6.8, 5.2 | 13.3, 11.8 | 111, 34.8 |
| 4,000 | 13.6, 13.1 | 16.9, 15.4 | 61.4, 33.8 |

The limit of 4,000 doubles the latency at the storm's own rate, and 12,500 does not. We expected a large saving of CPU in the storm and did not find one: 163 against 162 µs per write and member at 20,000/s. Its streams get an event every 5 ms, so few sends merge. What the limiter buys there is the tail near saturation, for 2.5 ms on the median at 20,000/s.

In the broadcast it does save CPU:

| Variant | Rate | Delivery p99, ms | µs per write: member, generator |
|---|---|---|---|
| Unlimited (one run) | 4,000 | 9.2 | 842, 1,762 |
| **12,500 sends/s** | 4,000 | 12.3, 11.5 | 656, 1,239 |
| | 6,000 | 13.8, 13.6 | 527, 1,088 |
| The same, gRPC write buffer of 256 KiB instead of 32 | 6,000 | 14.8, 13.3 | 518, 1,076 |
| That buffer, 4,000 sends/s, delay up to 20 ms, turns of 512 KiB | 6,000 | 29.2, 25.1 | 450, 901 |

The larger write buffer gains 2% and was not kept. A first attempt to measure it on a busy machine seemed to show 15 to 30%, but load alone makes batches larger and so lowers the CPU per write.

## Near capacity

A profile of the storm at 30,000 writes/s, in cores over five members that used 17.4 and made about 62,000 sends a second:

| Part | Cores |
|---|--:|
| gRPC's writers, of which about half of the writes are watch responses | 2.7 |
| Stream goroutines: `SendMsg` and scheduling | 0.6 |
| Stream goroutines: taking and framing events | 0.6 |
| `Publish` | 0.3 |

Nearly all of it is per send and not per event, and no single function stands out: each runs on cold caches. So the number of sends is the only large lever.

**Streams of all changes fell seconds behind, and the member was not the cause.** On 22 cores, delivery p99 was 1,212 ms at a write p99 of 111 ms. We suspected the turn of 128 KiB. But the generator read one buffer of 128 KiB per socket and poll, and a poll of all its sockets takes 2 to 3 ms near saturation, which caps a stream at about 50 MB/s. With up to 16 reads per poll, delivery p99 equals write p99, also in overload.

Three attempts to lower the cost per delivery left the pacer as it was. Storm with 100,000 objects on an idle 32-core host, steps of 4 s, three alternating runs, commit c7e3958 with its constants edited:

| Sends/s without delay | Delivery p99 at 32,000/s, ms | At 40,000/s | At 48,000/s | µs per write on a member at 32,000/s |
|---|---|---|---|---|
| **12,500** | 16, 17, 16 | 21, 21, 23 | 32, 49, 76 | 130, 131, 134 |
| 5,000, delay up to 20 ms | 26, 27, 27 | 30, 32, 32 | 38, 55, 37 | 118, 124, 120 |
| Between the two, following the scheduling latency (commit c7e3958 as it is) | 15, 19, 15 | 23, 24, 19 | 45, 50, 31 | 131, 134, 128 |

- The lower rate saves 8% of the CPU, and costs 10 ms at every load below saturation.
- The adaptive rate was meant to take that saving only when it matters. A single pair of runs on a contended host had suggested a p99 of 57 against 623 ms. It did not repeat: on 18 cores at 30,000/s, three alternating runs gave 62, 64 and 72 ms against 84, 41 and 53 ms for the fixed rate. It was removed.
- Rounding the streams' wake-up times to 2 or 4 ms, so that they share timers and warm caches, gave 128 to 132 and 130 to 135 µs per write against 129 to 133 (22 cores, 26,000/s, three alternating runs).

What remains per send is gRPC's hand-off to its writer and the kernel's TCP path. Removing the former means writing HTTP/2 frames ourselves.

The broadcast through the etcd API, on the same host and commit, has a delivery p99 of 13 ms at 6,000 writes/s, 18 ms at 8,000 and 51 ms at 10,000 (one run; 28 ms at 8,000 in another). Its path on the member is unchanged, so the difference from the earlier failure at 8,000/s lies in the generator, the write path or the host; we did not separate them.

## Revisions that are published without events

Apply keeps no events of a revision above 8 MiB. The hub did not know its keys, so it emptied every feed and sent every watcher to storage.

| Option | Verdict |
|---|---|
| Publish the lowest and highest key | Rejected on paper. Two range deletes, or the keys of a lease, can span every watcher |
| Publish all keys, or a bounded set of ranges | Rejected on paper. The first has no bound, and the second is inexact for scattered keys |
| Scan the revision once in the background | Rejected on paper. No watcher could pass that revision until the scan ends |
| **Apply announces each key as it writes it** | Chosen. It is the tree lookup that a published event costs anyway. It is exact, and needs memory only for each touched feed. A feed that is created between an announcement and its `Publish` counts as touched |

Prefix watchers on 100 streams, one member with `GOMAXPROCS=8` on a busy host, one run each:

| Case | Version | 10,000 watchers, s | 100,000, s |
|---|---|--:|--:|
| An unrelated deletion of 20 MB, then 10,000 watched puts | a0e6e88 | 16.9 | |
| | Announced keys | 0.9 | 0.7 |
| The same puts without the deletion | | 1.0 | 0.9 |
| One deletion of a key of every watcher | Announced keys | 11.0 | 19% after 25 |
| | And short key orders | 1.4 | 21.4 |

In the last case each watcher must read storage. Two thirds of the CPU decoded the newest part of the log, which had no key order until it reached 1 MiB. Orders of 128 and 16 KiB now cover it. What remains is about 0.2 ms for each watcher, on one read slot.

## Events that retained their commands

An event's key and value were slices of its log entry, but only their lengths were charged. With 5,000 transactions of a watched counter and an unwatched value of 512 KiB, a member held 2,944 MiB against a bound of 64.

Charging the whole entry would need no copy, but unwatched writes would then evict everybody's events, and the hub cannot see what else shares an entry's buffer. So the hub copies the key and value of a watched put, and the member holds 30 MiB. A deletion and a compare-and-swap that was sent as a delta need no copy: the value has its own buffer, and the key is the previous version's. Creations and encrypted values pay one copy, whose cost we did not measure separately.

The storm with one member, `GOMAXPROCS=4`, 20,000 objects, 4,000 writes/s and 500 streams, in three alternating runs on a busy host, took 303, 294 and 305 µs of CPU per write before these changes and [those to lagging watchers](watch-catch-up.md#reads-outside-poll), and 298, 281 and 314 µs afterwards.
