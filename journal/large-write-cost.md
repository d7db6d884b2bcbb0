# What limits the large control plane on one host

## Question

`large-cluster` at 29,000 writes/s must deliver within 25 ms at p99, and an independent generator with clientv3 got 0.2 to 2.4 s.
We expected the copies and allocations of large values to be the cause. They are not.

Unless stated, runs have five members, mutual TLS and the generator on an otherwise idle 32-core virtual machine.

| Client, data directory | Delivery p99 | What limits it |
|---|---|---|
| revbench's own, tmpfs, 100,000 objects | 9 and 9 ms; 34 with 11% of steal time | Nothing. The lists of all Pods do not show in any second |
| The same on the disk, 200,000 objects, one run | 10 to 15 ms in each of the first 6 s, then up to 1.4 s with refusals | [The disk](large-values.md#the-disk-is-the-limit), which five members share. The log is busy 88% of the time |
| `large-cluster-plain` on the disk, one run | 10.8 ms | Nothing |
| clientv3, tmpfs, 100,000 objects | 80, 295 and 262 ms | [The client's window](flow-control.md), and the generator, which takes 14 cores beside the members' 13 |

The rows on the disk are from `79402829`. Those on tmpfs are from a later build, the last with a switch to the earlier acknowledgement of pings.

## A member's time and its limit

A follower needs 70 to 90 µs a write, the less the larger its batches are, and the leader up to 130. A write has 3.4 KB on average, and
a member sends 9 KB for it. The shares are from one profile of a follower on a busy host, at 10,000 writes/s. The limits are estimates, from
0.25 ns a byte for AES-GCM and for a socket, 0.5 for SHA-256, 0.3 for a file, 0.15 for a copy from memory, and 9 µs for a call.

| | Share, % | µs at 80 a write | Limit, µs |
|---|--:|--:|--:|
| Encoding, encrypting and sending events and responses | 17 | 14 | 5 |
| Reading, decoding and proposing requests | 12 | 10 | 2 |
| Reads | 7 | 6 | 1 |
| Messages from peers | 10 | 8 | 2 |
| Preparing: the old value | 9 | 7 | 1 |
| The serial step, of which publishing is a quarter and the index a fifth | 14 | 11 | 1.5 |
| Storage's files and the log | 14 | 11 | 4 |
| Scheduler, collector and the remainder | 17 | 13 | 0 |
| **Total** | | **80** | **16.5** |

So a member is at five times its limit, and no row has a fifth. All copies are 8% and all allocations 11%, spread over these rows.

## Allocations

A member allocates about 20 KB a write. Percent of the bytes of all five, at 4,000 writes/s:

| | Direct | Through a proxy | Outcome |
|---|--:|--:|---|
| The old value | 17 | 16 | Unchanged. Without a watcher that needs it, an event would have to omit one value, as it can now only omit both |
| The event's copy of the new value | 15 | 4 | Unchanged, see below |
| A streamed request, grown frame by frame | 0 | 13 | **3** with a growth of 20 times, charged by capacity |
| A second copy of a deleted value | 2 | 2 | **Removed** for a single key |
| Decoding the request, and encoding its command | 7 | 12 | Unchanged |
| Peer messages and entries | 27 | 26 | Unchanged |

Neither change was timed. No buffer of a value is reused, so none can be overwritten while a stream reads it.

## What did not win

| Attempt | Result |
|---|---|
| A profile-guided build, from profiles of this load | 585 and 585 µs a write in all members, against 578 and 579. A third pair had steal time |
| An event refers to its value in the log entry | Rejected on paper again. The two responses of a stalled stream could retain 48 entries |
| The event's copy is made while the entry is prepared | The serial step fell from 12.5, 11.3 and 11.8% of a member to 11.6, 10.7 and 10.5%, and preparing rose as much |
| `GOGC=300` on the members | 464 against 470 to 491 µs, and a p99 of 57 against 38 to 48 ms, with 300 MB more. Its first period on a new machine had 688 ms, probably from [untouched memory](where-the-time-goes.md#why-the-last-were-last) |

These were switched every 2 s within a run, with clientv3 and a generator whose heap was 1 or 4 GiB larger. Delivery p99 in ms, of one period in each of four runs:

| Variant | Guess | p99 |
|---|---|---|
| None | | 38, 319, 51, 147 |
| The generator reuses its goroutines, as in all later rows | Their stacks grow for each call | 46, 55, 41, 36 |
| Turns of 768 KiB | grpc-go clears 1 MiB for each message above 32 KiB | 56, 36, 41, 34 |
| And a pause of 2 ms after a large send | Fewer messages | 42, 393, 38, 39 |
| And a third of the rate of undelayed sends | | 68, 180, 41, 42 |
| The generator has 16 processors | Fewer threads compete | 188, 37, 59, 40 |

All values above 100 ms but one are from the two runs with 4 GiB. No variant is outside the spread of the others, so none was kept.

## The generator's collector

With clientv3, the generator allocates every received value again, on a small heap. An API server has gigabytes of cache, and collects far less often.

| The generator's heap | µs a write | Delivery p99, ms |
|---|--:|---|
| Its own, three runs | 476–480 | 88, 63, 127 |
| **1 GiB more**, one period in each of two runs | 414, 426 | 38, 51 |
| 4 GiB more | 391, 424 | 319, 147 |

With 4 GiB, single seconds alternate between about 20 and 45 ms, as they would with and without a collection, and the first pass through that memory costs far more. We took 1 GiB.
**So T25 stays missed through clientv3 on one host.** The host is then about 80% busy, half of it in the client.

## A watcher that falls behind its feed

The recent events cover 0.35 s of this load. In a run with 39% of steal time, the delivery p99 rose from 0.5 to 4.6 s within one second while writes took at most 1.4 s, and
fell only slowly. We read the cause from the code: a watcher's [first eight reads](watch-catch-up.md#the-start-of-500-stalled-watchers) from storage have 32 KiB, and each waits up to 250 ms
for the background share, which a list can use up. That rule is for a client that may not be reading at all. A watcher that has taken 1 MiB from its feed now skips it, and starts with reads of
a quarter of what it has taken. A test with an exhausted share shows one delayed read instead of eight.

Without a list it makes no difference. After a follower's pause of 0.7 s, the p99 of the third second was 442, 262 and 303 ms before, and 352, 201 and 279 after.

## Node Leases on a member that lacks processors

[Their writes completed](large-values.md#small-writes), but waited in the sockets as long as Pods. The runtime gives each reader the same time, and all readers yielded together.
Now, while large writes have most of the bytes, a connection whose last write was small does not take part in that yield. If such a connection has a backlog and the yield took over a millisecond, the
other connections with a backlog yield after every four calls. Without that condition, they could fall behind a few scans.

One member on one processor, one API server, steps of 5 s on a busy host. The three builds ran simultaneously, twice, at 15,000 writes/s:

| | Before | After | A first version: a yield after each 32 KiB of large calls |
|---|---|---|---|
| Lease p50, ms | 1,032, 2,228 | 139, 180 | 721, 557 |
| Lease p99, ms | 1,671, 3,473 | 262, 508 | 1,245, 1,475 |
| Completed writes/s | 9,530, 6,946 | 10,722, 11,372 | 8,246, 9,797 |
| p99 of all writes, ms | 3,867, 4,850 | 6,160, 5,243 | 4,063, 4,850 |
| Refused | 19,798, 2,398 | 33,504, 30,734 | 36,486, 29,381 |

Large writes pay for it. The earlier build also refused fewer because the generator waited for its busy Leases. At 22,000/s the small writes alone exceed the
processor, and Leases took 1.6 s at p99. In single runs at that rate, the first version's yield alone left 2.9 s, and the exemption alone 1.2 s.

## Result

`large-cluster` with 200,000 objects on tmpfs, for 12 s, in three alternating runs. Both builds had the later generator, and `0a9b648b` also has the other changes of that day.
Delivery p99 in ms, with the steal time in percent. Nothing was refused, and every answer was verified.

| Client | `79402829` | `0a9b648b` |
|---|---|---|
| revbench's own | 28 (22), 23 (13), 10 (0) | 13 (4), 22 (13), 16 (9) |
| clientv3 | 606 (11), 573 (13), 70 (3) | 86 (10), 100 (7), 60 (1) |

The first row follows the steal time, and shows no gain. In the second, deliveries no longer fall behind the writes, whose p99 was 156, 131 and 57 ms before, and 74, 90 and 53 after.
The later build was not run on the disk.
