# The collector and gzip in the tail across machines

Much of this code was [removed later](removed-speed-changes.md).

## Problem

With five 8-core members, 100 client machines with a proxy each, 2 million objects and 40,000 writes/s, the median write took 14 ms and the
p99 53 ms, while no member used more than 3.4 cores. We had blamed the tunnels. But the leader's round trips only rose from 3.4 to 4.1 ms
between 8,000 and 40,000 writes/s. Execution traces and profiles of the members showed two causes of our own.

- **Marking.** Each member marked for 20 to 60 ms every 2 s. In one trace the apply goroutine held the hub's mutex for 10 ms meanwhile, half of it in an assist.
  A delivery passes up to three members and two proxies, so far more than 1% of the deliveries meet a mark phase.
- **gzip.** Sending events took 17% of a member's CPU, and half of that was gzip. A proxy's warm-up congests its link, after which
  [all connections of that member compress](response-compression.md#a-link-that-many-connections-share), for up to five minutes. Those streams also bypassed the dispatcher and its pacing.

## What is marked

The time follows the number of objects, at 0.3 to 0.4 µs each. Of 495,000 live objects, 340,000 belonged to recent events and 100,000 to the index.
The 64 MiB for recent events had been sized for 14,000 events with values. With [updates without values](apply-pipeline.md#updates-without-values) it held 90,000.

| Option | Verdict |
|---|---|
| A higher `GOGC` | Stalls become rarer but not shorter, and the memory is not there |
| A smaller share for recent events | A stream that is delayed by 100 ms would fall back to storage |
| Events in chunks without pointers | Not built. Shared encodings and socket queues refer to them, so chunks would need reference counts |
| **Evict what all current watchers have taken, down to 16,384 references** | Chosen. A delayed stream still has the whole share. A watcher that starts further back reads from storage |

## Result

| Change | Measure | Before | After |
|---|---|---|---|
| Eviction (`5263230`) | CPU per mark phase, ms: one member at 20,000 writes/s, four phases | 114–150 | 52–88 |
| | Anonymous memory there, MB | 695 | 590 |
| One read buffer per peer connection (`fb2a12b`) | Its share of the allocated bytes | 7% | Not measured |
| No gzip for current delta events (`a4e4f31`) | gzip's share of the CPU | 8% | Not measured |

The last two were not timed by themselves. All three, together with [the proxy's pipeline](proxy.md), one verified run each on the same machines:

| Writes/s | Write p99 before, ms | After | Delivery p99 before, ms | After |
|--:|--:|--:|--:|--:|
| 8,000 | 34 | 29 | 35 | 32 |
| 24,000 | 61 | 42 | 78 | 56 |
| 40,000 | 60 | 48 | 188 | 80 |
| 56,000 | 102 | 68 | 1,081 | 123 |

Without gzip a delivered event takes 198 instead of 157 bytes, so we suspected that change when a later campaign with 300 clients was slower. A throwaway build then switched
every 4 s within one verified run, with 200,000 objects. Medians of 9 to 12 seconds, delivery p50 / p99 in ms:

| Current delta events | Storm, 36,000/s | Broadcast, 8,000/s |
|---|---|---|
| **Uncompressed** | 26 / 51 | 24 / 60 |
| gzip on each stream's goroutine, as before | 29 / 55 | 25 / 61 |
| gzip in the dispatcher, with pacing | 27 / 49 | 23 / 55 |

The seconds of one variant range from 43 to over 100 ms, so none wins. Uncompressed events need 0.1 to 0.3 cores less.

Before these changes a write allocated 4.8 KB on a member, and no site had more than an eighth of that: the base for the certificate, decompressed
commands, entries, events and their encodings. Writes without allocation were not attempted.
