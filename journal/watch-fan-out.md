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
