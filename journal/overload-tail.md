# The tail of an overload

Much of this code was [removed later](removed-speed-changes.md).

## Problem

At twice the capacity, [the admission controller](admission.md#delivery-in-a-long-overload) held the write p99 at 229 to 287 ms, but the delivery p99 was 2.2 to 9.2 s.
One overload in four had an election, and a member with 1.4 GB.

Unless stated, the runs below have five members and the generator on 10 cores of a busy host, 100,000 objects, and 50,000 offered writes/s, of which about half complete.

## The delivery backlog was the generator's

`ss` showed about 1 MB waiting on three connections to members, and nothing comparable on the other 800. Two of the three had it unread in the generator. Its poll loops read
the five streams on everything in turn with hundreds of other sockets, and its senders and loops outnumbered its processors. Those streams now have their own loops, as
API servers have their own processes, and `GOMAXPROCS` covers every sender and loop. The two changes were not measured apart.

| Generator | Write p99 of a second after the first two, ms | Delivery p99, ms |
|---|---|---|
| Before | 250 to 352 | 918 to 1,704 |
| After | 176 to 295 | 184 to 344 |

So the members needed no rule that slows writes for watchers. Streams that do fall behind recover during the overload. After a member was paused four times for 300 ms, the delivery p99
followed the write p99 again within 3 s. All 500 streams, 5 s behind, were current after 10 s, while the completed rate fell by a quarter.

## The slowest member never detected the overload

In some runs the write p99 stayed at 1 to 2 s for up to five seconds. The first guess was a backlog in the clients' sockets, which a member cannot see. A log of the
detector showed this on one member instead:

| Interval of 100 ms | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Own writes applied | 1,024 | 0 | 0 | 0 | 1,024 | 0 | 0 | 1,024 |
| Pending | 5,580 | 6,289 | 7,649 | 8,865 | 8,877 | 9,933 | 10,920 | 10,429 |

A member whose apply is behind releases its window at once, so it also applies it at once. An interval without applied writes counted as a stall, and restarted the detection.
That member went on decoding every write, with the processors that its apply lacked. Such intervals are now skipped. Before, 5 of 7 consecutive runs had a write p99 above 600 ms
after their first second; afterwards none of 5 had.

## The election and the memory

The original run left no log, so this is a reproduction of its symptoms and no proof. With the leader confined to one core, its apply fell 3 s behind, and it
[transferred leadership](leader-under-overload.md#a-leader-that-lags) as designed. No follower suspected it. It then forwarded its clients' writes, which no admission covered.

| Forwarded calls | Goroutines of that member | Its peak memory, MB |
|---|--:|--:|
| Unbounded | 6,195 | 607; the others had 430 to 470 |
| **At most 512; clientv3 retries the others elsewhere** | 951 | 495 |

That is 30 KB a call, and at full size a member receives calls twice as fast. Only the memory budget limited the calls, to about 250,000 on that host.

## The backlog at the start

Detection takes about 300 ms, and the writes that had queued until then were served. They are now refused, oldest first, down to the limit. In the model of
`TestStartOfOverloadRefusesBacklogInsteadOfServingItLate` the slowest write takes 192 instead of 299 ms at twice the capacity, and 288 instead of 897 ms at four times.
On real members the first second's p99 was 639 and 573 ms with it and 672 ms without: most of that backlog is already in the log or still in the sockets.

## A shorter queue

The p99 of accepted writes is about three times their median. One run each on an idle 32-core host, with 200,000 objects and 12 s at 112,000 writes/s:

| Queue beyond the base latency | Steal time, % | Completed/s | Write p50 and p99, ms | Delivery p99, ms |
|---|--:|--:|---|--:|
| 60 ms (`cbe7f98`) | 4 | 64,300 | 63, 516 | 590 |
| **30 ms** | 2 | 71,500 | 34, 168 | 209 |

Also halving the minimum of 256 writes lowered the median on 10 cores from 117 and 121 ms to 68 and 80, with 1 and 11% fewer completed. It was rejected: a flooding client then caused
a refusal for another in `TestFloodNeitherRefusesNorHoldsAnotherClient`, and if the disks slow down during an overload, that minimum bounds the rate.

The members share the refusals unevenly. The leader, whose latency is lowest, often refuses nothing while the followers stay at the minimum.

## At full size

One run on that host without steal time: `revbench scenario burst overload peak-failover --capacity 56000 --duration 2s --warmup 4s --overload-duration 60s`.

| Step | Completed/s | Write p99, ms | Delivery p99, ms | |
|---|--:|--:|--:|---|
| A minute at 112,000 writes/s | 67,600 | 131 | 156 | 806 MB, no election |
| The next 2 s, at 28,000 | 28,800 | 14 | 14 | |
| Three bursts of 40,000 | | 37, 10, 12 | 39, 12, 13 | The first was 6 s after the preload, while memory grew by 57 MB. It was not profiled |
| The leader is killed at 56,000 | | 160 | 164 | A stall of 108 ms |

Most of that stall [passes before the sockets close](failure-detector.md#where-the-stall-after-a-kill-comes-from). Suspecting a leader after so short a silence would cause elections in every overload.

With `silent-leader` at 56,000 writes/s and 200,000 objects, writes stalled for 404 ms after a pause, 405 ms after an isolation, 402 ms if the leader could not send, and 419 ms if it
could not receive. No client of another member had an error. On 10 saturated cores the stalls were 389 to 401 ms.
