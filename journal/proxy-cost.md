# The cost of an event in a proxy

The raw socket reads were [removed later](removed-speed-changes.md).

## Problem

Half of the storm's deliveries pass through the five proxies for everything, on 4-core machines. With 2 million objects they saturated near
45,000 events/s, and with 10 million they lagged from 20,000/s on, while using less than two cores.

All figures below are from a host with a load average of 40 to 80 on 32 cores. Equal runs differ by up to 40%, so compare within a row or a table.

```sh
go test ./internal/proxy -run '^$' -bench Pipeline -benchtime 400000x -cpu 4 -pipeline.objects 2000000
```

## Roofline

Microseconds for an update of a 2 KB value whose key is not in the processor's caches. The limits are estimates, at 0.1 µs for a dependent
cache miss and 10 GB/s for a core's copies. The measured column is a profile of one worker with 2 million keys.

| Step | Necessary work | Limit | Measured |
|---|---|--:|--:|
| Parse | 200 bytes | 0.1 | 0.8 |
| Find the key | 5 misses | 0.5 | 1.4 |
| Load the previous value | 2 to 3 records, and 40 copies from a dictionary | 2 | 5.0 |
| Build and check the new value | 2 KB written and hashed | 0.4 | 1.6 |
| Encode every 16th version in full | | 0.3 | 0.7 |
| Append and publish, in order | | 0.5 | 1.3 |
| Sum | | 3.8 | 10.8 |

No step is ten times its limit, and the largest is bound by cache misses. The gap was in the cores: one goroutine also received and inflated
each response, and held 52% of the process's 36 µs per event at 40,000/s. Its prefetch used other cores only from 48 events on. A member sends
a response every 2 ms, so at 20,000/s they have 40, and a backlog of them was applied on one core.

## Preparing responses concurrently

| Option | Objection |
|---|---|
| A goroutine for each stage | Every response pays two more wake-ups, also when idle, and its values move between cores. Not built |
| Merge the queued responses | The same extra wake-up, and the first response waits for the last. Not built |
| Raw current values in a file, for one read each | 20 GB for 10 million objects, above the disk budget and the machines' page cache. Not built |
| **Four workers take turns to receive; each prepares its response and applies it in order** | Chosen |

A backlog with 2 million keys, three runs. One worker is the former design.

| Events in a response | One worker, µs per event | CPU | Four workers | CPU |
|--:|---|---|---|---|
| 16 | 14.6, 13.3, 15.3 | 15 to 17 | 10.5, 12.6, 11.9 | 22 to 29 |
| 40 | 15.9, 14.1, 17.4 | 16 to 20 | 6.5, 7.0, 7.2 | 21 to 23 |
| 160 | 10.6, 10.9, 9.7 | 24 to 26 | 6.7, 5.3, 6.3 | 20 to 25 |

Because of the first row, a worker wakes the next only for 24 events or more. With 10 million keys on 4 cores, one run each, without sockets:

| Offered | One worker | Four workers |
|---|---|---|
| 40,000/s: p50, p99 in ms | 1.7, 7 | 1.7, 19 |
| 80,000/s | 2.2, 92 | 2.1, 42 |
| Capacity with responses of 640 events | 103,000/s | 133,000/s |

A mark phase of the collector takes 60 to 100 ms at that size, which is the likely cause of these tails.

## The runtime's monitor thread

A proxy for one resource is idle between events. Each system call after an idle period wakes Go's monitor thread, which then polls every 20 µs
until the process is idle again: 23% of the CPU time with one processor, and 18% with four. A read or write of a non-blocking socket needs no
supervision, so `rawsocket` no longer announces it. The price is that a long computation which starts from idle is first preempted at the
next timer, within 100 ms in a proxy, instead of after 10 ms.

With 80 writes/s and five streams, side by side for 12 s, CPU time in ms. The first pair differs only in this change; the others span all of this entry.

| Processors | Before | After | Context switches |
|--:|---|---|---|
| 1 | 1,141; 1,224; 1,242; 1,633 | 864; 1,191; 947; 1,534 | 12,000 to 4,000 |
| 4 | 1,446; 1,570; 2,304 | 1,238; 1,325; 2,022 | 20,000 to 11,000 |

## History that the proxy lacks

The member compressed each previous value with Zstandard, also for a watcher without `prev_kv`. Each of the watcher's reads then waited for its own
page, and discarded the rest of it. Now `ReadEvents` can omit both, which leaves compression to gzip on a congested link. A scan is kept
between reads, and requests up to eight intervals of revisions at once. A streaming call would need no estimate of those intervals, but would hold
state on the member, and read on one core. The changes were not measured separately.

| Events/s, one run | From the member | Through a proxy, before | After | Through two, before | After |
|---|--:|--:|--:|--:|--:|
| With `prev_kv` | 231,000 | 11,000 | 104,000 | 4,200 | 49,000 |
| Without | 343,000 | 14,500 | 169,000 | 4,900 | 74,000 |

A parser that copies no value then gave 96,000 and 100,000 instead of 83,000 and 93,000, and 23.5 instead of 28 µs in the proxy. The rest is allocation
and collection on a small heap. In a chain, the first proxy also holds one of its two replay slots during each call.

## Not taken

| Change | µs per event without | With | Why not |
|---|---|---|---|
| Transparent huge pages for the heap | 13.9, 11.9, 13.8, 14.1 | 14.2, 12.5, 11.1, 13.1 | Within the noise |
| A cache of hot values with 8 times the slots | 16.1, 13.2, 9.6, 12.0, 16.5 | 13.0, 10.7, 10.3, 10.3, 13.4 | Up to 57,000 more objects to mark, and its size would need accounting in bytes |

Two changes aimed at the collector's share of the tail, with 2 million keys on 4 cores. The p99 is from a response's arrival until it is applied:

| Change | p99 without, ms | With | Why not |
|---|---|---|---|
| `GOGC=200`, at 40,000/s | 3.3, 4.1, 3.4 | 3.0, 3.2, 4.2 | Marking fell from 550 to 330 ms in 38 s, but the p99 did not, and a proxy for one resource grew from 21 MB to between 33 and 46. On machines, where marking takes 5% of the time, it may gain |
| A worker yields after waking the next, so that idle mark workers find it in the global queue, at 80,000/s | 10.6, 8.6, 12.5, 3.9 | 7.0, 7.8, 8.5, 18.0 | No clear gain |

## Open

- Expiry encodes most updates again in full, on one core. In one run at 40,000/s with the clock advanced, it raised the CPU time from 26 to between 33 and 42 µs per event,
  and the p99 from 2.5 to 3.0 ms. A run of less than ten minutes does not show that cost, and it may not keep up with 80,000/s.
- While a range is loading, its member compresses every previous value on one goroutine, which probably limits that stream to about 25,000 events/s.
