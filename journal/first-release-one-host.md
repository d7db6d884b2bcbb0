# Figures of the first release on one host

All figures come from [`revbench`](../docs/revbench.md), which verifies every answer and gives no result for a wrong one.
Load is open loop, and latency counts from a write's scheduled start. Delivery latency ends when a watcher receives
the event. Capacity is the highest rate held with a delivery p99 of at most 50 ms and no errors.
[Performance across machines](first-release-across-machines.md) has the figures for separate hosts.

## Method

Hardware: 32-core AMD EPYC virtual machines with 125 GB of memory, on shared hosts. A run uses one of them for five nodes, with real
fsyncs on one disk, and the load generator. The group `window` ran on other such machines than the rest. revstore is commit `f423841`,
and etcd is 3.7.4 with its quota raised. `baseline` is the first complete revstore, which stores versions in Pebble (commit `18e7407`).

Unless stated, the load is storm at 8,000 writes/s: 2 million objects of 2 KB, 300 writer connections and 500 watch
streams, with 10 deliveries per write. The three servers ran in turn, three times. **A range is the lowest and the highest of the three runs**,
and a target is met only if all three meet it. CPU, memory (anonymous) and disk are those of the node with the highest value.

[`run-campaign`](../test/performance/run-campaign) holds every command, in the groups named below. It takes about two and a half
hours. It needs `revbench`, `revstore` and `etcd` on `PATH`, and the baseline's two programs as `baseline` and `baseline-revbench`:

```sh
TRACE=kube-rollout.jsonl.zst test/performance/run-campaign results [GROUP...]
```

## Targets

In T3 and from T5 on, **etcd runs at 2,000 writes/s**, because it does not hold 8,000. In the group `window`, revstore has about 7.7 million writes
of history, the baseline 1.5 million and etcd 0.06 million. An empty cell was not measured, or the server lacks the feature.

| # | Target | revstore | etcd | baseline | Result | Group |
|---|---|---|---|---|---|---|
| T1 | Delivery p99 at most 10 ms, and a tenth of etcd's | 3.8–5.2 ms | 1.6–16.0 s, with errors | 14.1–23.0 ms | Met | `storm` |
| T2 | Capacity 40,000/s, and 5 times etcd's | 40,000–48,000, the highest step | 3,000–4,000 | 12,000–16,000, the highest step | Met | `storm` |
| T3 | With expiry: p99 at most 20 ms, worst second 100 ms. storm-mixed | 4.4–9.0, 6–14 ms | | | Met | `mixed` |
| | storm-encrypted | 5.0–7.0, 8–14 ms | | | Met | |
| | storm-mixed, 200,000 objects | 3.6–7.2, 5–9 ms | 15–270, 125–311 ms | 11–24, 20–44 ms | | |
| | storm-encrypted, 200,000 objects | 3.8–6.4, 5–10 ms | 68–1,278, 139–1,409 ms | 21–27, 35–44 ms | | |
| T4 | Broadcast, 100,000 objects: 4 times etcd's capacity | 8,000–13,000/s | 1,500–2,500/s | 4,000–9,000/s, the highest step | Met: 5.2–6.0 times within a round | `broadcast` |
| | `WatchBatches` at 8,000/s: p99 at most 100 ms | 28–56 ms | | 2.2–2.8 s | Met | |
| T5 | A watcher a million events behind is current in 5 s | 4.2–4.4 s | 6.8–7.7 s for 32,000 events | Not in 15 s | Met | `window` |
| | 500 stalled: at most 256 MB more, write p99 doubled | 6–13 MB, 1.0–1.2 times | 0.9–1.1 GB, 173–1,077 times; errors | 155–171 MB, 9–19 times | Met | |
| | 50 lagging, first 15 s: the same | 12–19 MB, 1.2–1.3 times | 1.5–1.6 GB, 142–867 times; errors | 168–349 MB, 24–103 times | Met; they [take minutes](../docs/watch.md#limits) | |
| T6 | Disk for an hour at 2,000/s at most 4 GB | 3.2–3.3 GB; [more with expiry](#a-full-window) | 7.8–7.9 GB | 3.2 GB | Met | `window` |
| | An hour at 8,000/s at most 12 GB | [One run on one member](first-release-across-machines.md#an-hour-of-storm) | | | Met | |
| T7 | Memory with a full window at most 1 GB | 0.70–0.81 GB | 1.2–2.7 GB | 0.9–1.7 GB | Met, [without a margin after an hour of storm-mixed](#misses) | `window` |
| T8 | A node 2.4 million writes behind serves in 15 s | 3.3–4.1 s | 52–59 s for 30,000 | 21–25 s for 600,000 | Met | `window` |
| | An empty node serves in 30 s | 6.5–7.5 s | 35–38 s | 14–16 s | Met | |
| | Write p99 at most doubled | 1.3–1.7 times | 28–46 times (empty node) | 30–120 times | Met | |
| T9 | Restart after a kill in 3 s: a follower, the leader | 1.5–1.6, 2.0–2.4 s | The leader: 55–85 s | 4.0–4.7, 6.1–7.5 s | Met | `window` |
| T10 | Leader killed: writes stall at most 250 ms | 102–105 ms | 950–1,228 ms | 135–164 ms | Met | `window` |
| | Paused: 1 s | 412–460 ms | 988–1,244 ms | 415–418 ms | Met; [one partition is slower](first-release-across-machines.md#failover) | |
| | Stopped gracefully: 50 ms | 3–4 ms | 8–29 ms | 4–10 ms | Met | |
| | No error on surviving nodes after the kill | 0 | 1,826–2,165 | 0 | Met | |
| | No election in an overload | 0 | | | Met | |
| T11 | List of 2 million objects in 10 s, current and past | 7.9–8.6 s | | 54–61 s | Met, but [**missed** through clientv3](#misses) | `window` |
| | 5 times faster than etcd, at 200,000 objects and 2,000/s | 0.45–0.75 s | 18–21 s | 1.7–3.8 s | Met | `list` |
| T12 | p99 of a key's latest 100 versions at most 10 ms | 4.7–6.5 ms | | 23–25 ms | Met | `window` |
| | Read at a time, 10 ms; restore of one key, 20 ms | 4.9–5.3, 6.3–6.4 ms | | 15–22, 27–40 ms | Met | |
| | Restore of 10,000 keys in 2 s | 0.16–0.23 s; [longer](kubernetes-restore.md) as Kubernetes objects | | 0.53–0.86 s | Met | |
| T13 | 300 client machines | [See the other page](first-release-across-machines.md) | | | **Missed** | |

etcd's list time grows with the square of the object count, so its list was not run at full size. For the same reason, and because the baseline's
list outlasts T3's window, T3 compares the servers at 200,000 objects. Its window is 30 s at full size and 15 s otherwise.

## Storm

![Delivery latency against load](first-release-latency.svg)

The step at 8,000 writes/s lasts 30 s (etcd: 15 s), and the others 5 to 8 s.

| Server | Writes/s | Delivery p50, ms | p99, ms | p99.9, ms | Worst second's p99, ms | Errors | CPU per write, µs |
|---|--:|--:|--:|--:|--:|--:|--:|
| revstore | 2,000 | 1.8–2.2 | 3.1–3.8 | 5.4–12.5 | 4.2–10.2 | 0 | 865–971 |
| revstore | 8,000 | 2.0–2.6 | 3.8–5.2 | 5.9–7.6 | 5.4–6.7 | 0 | 328–367 |
| revstore | 16,000 | 2.3–3.2 | 4.4–7.7 | 6.8–11.8 | 5.6–9.5 | 0 | 213–231 |
| revstore | 24,000 | 2.7–4.2 | 7.7–14.6 | 12.8–23.6 | 10.8–17.9 | 0 | 161–173 |
| revstore | 32,000 | 5.1–7.6 | 13.3–23.6 | 19.5–34.8 | 14.6–29.7 | 0 | 129–133 |
| revstore | 40,000 | 7.6–12.0 | 19.5–43.0 | 30.2–56.3 | 25.6–49.2 | 0 | 104–107 |
| revstore | 48,000 | 10.2–26.1 | 28.7–115 | 41.0–143 | 34.8–143 | 0 | 87–89 |
| baseline | 2,000 | 1.9–2.7 | 4.7–12.3 | 7.3–33.8 | 5.8–29.2 | 0 | 1,198–1,312 |
| baseline | 8,000 | 3.1–4.2 | 14.1–23.0 | 31.2–44.0 | 35.8–47.1 | 0 | 461–502 |
| baseline | 12,000 | 4.2–6.0 | 18.9–25.1 | 35.8–58.4 | 33.8–55.3 | 0 | 368–370 |
| baseline | 16,000 | 8.4–20.5 | 28.2–67.6 | 41.0–84.0 | 35.8–79.9 | 0 | 298–307 |
| etcd | 2,000 | 3.6–8.4 | 22.0–79.9 | 30.2–129 | 27.6–127 | 0 | 1,268–1,362 |
| etcd | 3,000 | 3.7–10.5 | 30.7–48.1 | 59.4–79.9 | 58.4–69.6 | 0 | 942–1,018 |
| etcd | 4,000 | 4.1–13.1 | 28.2–139 | 36.9–180 | 29.7–180 | 0 | 815–931 |
| etcd | 5,000 | 5.4–12.8 | 60.4–100 | 88.1–160 | 86.0–152 | 0 | 772–817 |
| etcd | 8,000 | 303–4,325 | 1,606–15,991 | 2,490–17,302 | 2,425–17,826 | 25,791–83,883 | 624–635 |

Capacity ends with [the host's CPU](processor-limit.md), so other load on the host lowers it. T2 has little margin: late in the group `window`, 4 s at 40,000 writes/s had a p99 of 22–70 ms. Every latency includes the generator's
scheduling lag, whose p99 was 0.4–0.7 ms in revstore's step at 8,000 writes/s.

| Variant (group `variants`) | Delivery p99 at 8,000/s, ms | At 16,000/s | At 24,000/s | At 32,000/s |
|---|--:|--:|--:|--:|
| Mutual TLS for clients and peers | 3.8–4.1 | | 11.0–11.5 | 19.5–25.6 |
| A real Kubernetes trace | 5.9–6.3 | 6.5–8.1 | 12.0–19.5 | |

## A full window

The group `window` first writes the 7.2 million versions of an hour at 2,000 writes/s in 200 s, so nothing expires in it.
T8's 20 minutes of absence are likewise 2.4 million writes in 67 s. A [real hour on separate machines](first-release-across-machines.md#a-full-window),
with expiry, needs more disk and stays just below 4 GB.

The group `encrypted` runs storm-encrypted on revstore alone, with 1.7 million writes of history, because five nodes share the disk:

| # | Measure | storm-encrypted |
|---|---|---|
| T5 | One watcher is current after | 3.5–3.7 s |
| | 500 stalled; 50 lagging: more memory, write p99 | 3–88 MB; 0–7 MB; both 1.4–**2.6 times**. The p99 stayed at 10–12 ms after those watchers had left |
| T6 | Disk (target: 1.3 times the raw bytes) | At most 8.1 GB, about 1.1 times |
| T7 | Memory | At most 0.86 GB |
| T8 | A node 1 million writes behind; an empty node; write p99 | 5.8–11.0 s; 15–17 s; 0.8–1.5 times, and **3.3 times** in one late return |
| T9 | Restart | 2.5–2.8 s |

## The slowest requests

| During | Delivery p99, ms | p99.9, ms | Worst second's p99, ms |
|---|--:|--:|--:|
| A list of everything | 4.7–5.4 | 6.9–11.3 | 5.5–9.5 |
| The catch-up of one watcher | 5.4–5.5 | 7.3–8.5 | 6.0–6.3 |
| The catch-up of 50 watchers | 5.8–5.9 | 9.2–14.6 | 8.5–18.4 |
| A snapshot transfer to an empty node | 6.0–6.3 | 13.1–15.9 | 9.0–10.5 |
| A restore of 10,000 keys, with the writes that prepare it | 42–70 | 86–113 | 70–94 |
| Expiry and one relist: storm-mixed, 30 s window | 4.4–9.0 | 7.8–14.3 | 6.1–14.3 |
| The same with storm-encrypted | 5.0–7.0 | 8.7–12.5 | 7.8–13.8 |
| A follower's disk at 20 operations a second (one run at `8caf614` on separate machines; before it: 32, 129, 156) | 33 | 164 | 184 |
| 4 s in which the leader is killed | 94–96 | 147 | 135 |
| The same at 40,000 writes/s, where writes stall for 115–124 ms | 147–209 | 209–279 | 193–258 |

**Overload.** At 80,000 writes/s for 4 s, the cluster completes 45,000–53,000 of each second's writes and refuses the rest. The delivery
p99 is 2.0–2.8 s, memory reaches 0.98 GB, and there is no election. At 20,000 writes/s afterwards, the p99 is 0.3–0.5 s
with some refusals in the first 4 s, and 13–18 ms in the next. A sole member on two cores whose clients retry 100,000 timed-out operations
[recovers in 20 to 40 s](overload.md#result).

## Misses

| Target | Figure and cause |
|---|---|
| T11 through clientv3 | 13.1–14.2 s in five lists, before `f423841`. The table's figure is that of revbench, which verifies a page while it arrives. clientv3 [unmarshals it afterwards](lists-and-shapes.md#prefetching-pages), and the 4,000 pages are sequential |
| T7 after an hour of storm-mixed at 8,000/s | Not run for a whole hour. With that hour's tombstones, [two accelerated runs](key-index.md#smaller-tombstones) of a sole member had medians of 0.91 and 0.92 GB and at most 0.98 GB under load; one sample afterwards had 1.03 GB. Each deleted key stays in the index for the window |
