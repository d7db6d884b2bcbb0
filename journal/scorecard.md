# Scorecard

Some of the measured code was [removed later](removed-speed-changes.md).

Each target with its runs. A target counts as met only if every run meets it. All runs are verified. "Old" is `a0e6e88`, whose own figures are in
[two](first-release-one-host.md) [entries](first-release-across-machines.md). [Performance](../docs/performance.md) has the method. Latencies are delivery p99s in ms, unless stated.

The steps are short, and fixes landed between the runs, so no build has every figure.

## The targets at the limit, at `60a17f54`

| # | Result | Runs |
|---|---|---|
| T25 | **Missed** | On tmpfs at `0a9b648b`: 13, 22, 16; through clientv3 86, 100, 60. The shared disk [holds the load for 6 s](large-write-cost.md) |
| T26 | The rate is met; the p99 and refusals are **missed** | [Two runs](large-cluster-at-the-limit.md#the-final-runs-at-60a17f54): 152 to 22,544 by minute, against a limit of 49 and 65; 0.1% refused. A third has no result |
| T39 | **Missed** | At the leader's kill, Lease writes took 360 and 295 ms, and none was refused. Long pauses and empty members caused refusals |
| T40 | The p99 is met in one run; the restart is **missed** on a capped disk | 28 cold and 31 warm; 10.8 s at 125 MiB/s, and 6.0 s uncapped at `1c1b0175`. Four more attempts missed their start, because the generator's cold read of all objects outlasted it |
| T41 | Met at 10 ms with revbench's client; **missed** with clientv3 and at 2 ms | 21.5, 20.0, 19.5 against 21.8; 8.2, 7.9, 7.7 against 5.8. `79402829`: 26.1 to 26.6, and 9.2. [clientv3](slow-syncs.md): 30 |

The storm in three alternating runs, against `79402829`:

| | `79402829` | `60a17f54` |
|---|---|---|
| 8,000/s | 9.2, 5.0, 4.5 | 4.5, 4.7, 4.6 |
| 40,000/s | 22.5, 11.0, 11.3 | 12.0, 11.0, 62.5 |
| 64,000/s | 32, 29, 28 | 39, 24, 111 |
| Encrypted, 200,000 objects, 8,000/s | 4.6, 5.2, 4.6 | 5.4, 5.0, 12.0 |
| clientv3, 200,000 objects, 16,000/s | 27, 26, 25 | 29, 26, 26 |

Five more pairs ran at `cfc34721`, on a busier host. A ‡ marks refusals.

| | `79402829` | `cfc34721` |
|---|---|---|
| 8,000/s | 17, 5.2, 5.5, 4.6, 5.2 | 6.7, 6.1, 4.7, 5.2, 10.5 |
| 40,000/s | 336‡, 14, 18, 12, 27 | 13, 14, 12, 36, 12 |
| 64,000/s | 234‡, 66, 70, 26, 53 | 41, 193‡, 61, 104‡, 32 |
| Wait for the host's processors, s | 569, 10, 47, 2, 12 | 11, 34, 13, 9, 18 |

The medians and the processor time per write agree. The new build had refusals at 64,000/s in two runs in which the host was no worse than in some of the old build's without any, so a regression of the tail near capacity is not ruled out.

## Every target at the release

"Final" is `8e08a712`, or `462516e8` for T5 and T8 to T12; the two differ in the dictionary cache and the rewind planner. Other figures are the latest ones in the sections below.

| # | Result | Runs |
|---|---|---|
| T1 | 10 ms met; a tenth of etcd's **missed** | Final: 5.0, 4.7, 4.2. etcd, with a tenth of the objects: 8 to 9 times as much |
| T2 | Met | Final: 64,000/s in all three runs. etcd: 8,000/s at best |
| T3 | Mixed met; encrypted **missed**, with 19% of steal time | Final, one run each, with a window of 25 s: 8.1, worst second 21; 143, worst second 229 |
| T4 | Met at `b3ebbf4e` | Not rerun |
| T5 | One watcher and 500 stalled ones met; 50 lagging ones **missed** in one run | Final: 3.9, 4.3, 4.2 s. Write p99 1.4, 1.0, 1.3 times; 1.7, 2.9, 1.5 times; at most 25 MB more. `c534272`: over 8 (on a contended host), 4.1, 4.7 s; 3.9, 1.3, 1.2 times; 3.5, 2.4, 3.4 times |
| T6 | Met at `7793388` | Not rerun. [The soak](soak.md) had 4.3 GiB for an hour at 2,600/s |
| T7 | **Missed** | The soak: flat, but up to 1,054 MiB |
| T8 | An empty member met | Final: 2.7, 2.7, 2.5 s; write p99 1.9, 1.4, 1.9 times. A late return was not rerun |
| T9 | Met | Final: 0.72, 0.80, 0.71 s |
| T10 | Met | Final: kill 35, 31, 83 ms; pause 405, 406, 404; stop 2, 3, 3. No error on a survivor |
| T11 | **Missed** in one run | Final: current 10.4, 9.7, 9.6 s; past 10.4, 9.4, 9.8. etcd not rerun |
| T12 | Met | Final: at most 5.9, 6.4 and 6.1 ms; 0.21, 0.20, 0.19 s |
| T13 | **Missed** | 61 to 82 over 5 minutes, with steal time |
| T14 to T24 | As in the last two sections | Not rerun |
| T25 | Plain met; encrypted **missed** | Final, 32 s: 13.8, 14.3, 14.3; worst second 28, 18, 20. Encrypted is bound by the shared disk |
| T26 | **Missed** | Plain: 639 at 29,000/s. Encrypted: 13,631 at 12,000/s |
| T27 | Restart met; transfer and rewinds **missed**; memory **missed** across machines | 2.8 GB with 10 million objects at the full rate |
| T28, T34 | See [consistent-lists](consistent-lists.md) and [lease-checkpoints](lease-checkpoints.md) | Not rerun |
| T29 | One host met; across machines **missed** | Final, 150,000/s: 18, 19, 26. Across machines 100,000/s |
| T30 | **Missed** | Final, 80,000/s: 180‡, 113, 217‡. Through proxies at 40,000/s: 46 to 672 |
| T31 | Long windows met; short ones **missed** | Not rerun |
| T32 | Met at `e705a155` | Not rerun |
| T33 | **Missed** in one run | Not rerun |
| T35, T37 | **Missed** in some runs | |
| T36 | Met | |
| T38 | **Not shown** for 5 minutes | |

## The storm at `8e08a712`, against `c534272`, etcd and the baseline

One quiet 32-core host after a warm-up run, five members, 2 million objects, steps of 8, 8, 6 and 4 s, alternating. Steal time was at most 2.1%. etcd has 200,000 objects and steps of 5 s. A figure with ‡ had refusals.

| Writes/s | etcd 3.7.4 | `c534272` | `8e08a712` |
|--:|---|---|---|
| 2,000 | 10.2, 9.7, 10.2 | | |
| 4,000 | 15.4, 12.8, 12.3 | | |
| 8,000 | 40, 43, 37 | 5.4, 4.4, 4.7 | 5.0, 4.7, 4.2 |
| 40,000 | | 13.6, 12.3, 12.5 | 11.8, 11.0, 10.8 |
| 64,000 | | 80, 36, 53 | 32, 33, 38 |
| 80,000 | | 360‡, 221‡, 492‡ | 180‡, 113, 217‡ |

Two single runs followed on another host. The baseline `18e7407` had 147 at 8,000/s and 573 at 16,000/s, with 20 to 27% of steal time, so they overstate the gain.
etcd, started at 8,000/s without the lower steps, completed 6,600 to 7,600 writes/s with a p99 of over 10 s. It is near its capacity there, which explains its 37 to 11,534 ms in different runs.

## Across machines at `cd7adc3d` and `348290d0`

[The entry](where-the-time-goes-across-machines.md) has every step, and the limits. In most seconds, a member or a large client had over 40% of steal time.

| # | Load | Target | `c534272` | New | Result |
|---|---|---|---|---|---|
| T13 | The storm from 300 machines at 8,000/s, through proxies | 25 for 30 minutes | 42, 59, 88 | 59, 98, 84 for 20 s; 61 to 82 in each of five minutes | **Missed**; 30 minutes and the stretch were not run |
| | Directly. etcd: 2,753, 3,146 and 23,069, with refusals | | 20, 57, 45 | 16, 74, 39 | |
| T30 | Through proxies at 40,000/s | 50 | 107, 104, 160 | 88, 672, 46 | **Missed** in two runs. At 32,000/s: 35, 65, 30 |
| T26 | large-cluster, 2 million objects, 29,000/s | 50 | | 25,166 directly, with 21% refused. Through proxies, 13,631 at 12,000/s for 5 minutes | **Missed** |
| | Plain, 10 million objects, 29,000/s for 5 minutes, through proxies | 50 at twice the rate | | 639, with 0.05% failed; 30,800/s complete of twice the rate | **Missed** |
| | The slowest Node Lease write in the minute of that run's kill | 250 | | 431 | **Missed** |
| T27 | Anonymous memory in the plain runs, after an overload | 2.5 GB | | 1.9 to 2.8 GB | **Missed** |
| T29 | heartbeats on five 8-core machines | 250,000/s | | 100,000/s held through proxies, 50,000/s with gzip; at most 194,100/s complete | **Missed** |

The rows from T26 on are single runs.

## The storm at `bc8e9c0`, against `c534272` and etcd

One quiet 32-core host, five members, 2 million objects, steps of 8 s, alternating. Steal time was at most 2.3%, apart from 4.8% in the first step
of `c534272` at 64,000/s. etcd has 200,000 objects. A figure with ‡ had refusals.

| Writes/s | etcd 3.7.4 | `c534272` | `bc8e9c0` |
|--:|---|---|---|
| 8,000 | 1,999‡, 2,163‡, 52 | 6.7, 6.4, 5.0 | 5.5, 5.4, 4.7 |
| 40,000 | | 18.9, 17.9, 14.1 | 15.9, 13.8, 12.8 |
| 56,000 | | 66, 107, 129 | 57, 139, 27 |
| 64,000 | | 303‡, 295‡, 172‡ | 113‡, 176, 39 |
| Highest rate held | None | 40,000, 40,000, 40,000 | 40,000, 40,000, 64,000 |

So the 64,000/s of the next section, from another host of the same type, held in only one of these runs.
[pod-churn](pod-churn.md) has real API servers.

## The main job with huge pages and prefetches

One 32-core host, five members, the same generator, three alternating runs. "Before" is `b640e8f8`, and "after" adds [the changes](cache-misses.md) from `856cf48d` to `9483e37c`, which landed as `299920cb`. Steps last 4 to 8 s. A figure with † had 5 to 15% of steal time, and one with ‡ refused writes.

| # | Load | Before | After | Result |
|---|---|---|---|---|
| T1 | storm, 2 million objects, 8,000/s | 8.7, 5.9, 5.6 | 4.6, 4.2, 4.4 | Met; etcd not rerun |
| T2 | 64,000/s | 213‡, 90, 34 | 45, 29, 22 | Met; the highest rate held |
| | 72,000/s | 148‡, 82, 88 | 108†, 54, 54 | |
| T30 | 80,000/s | 201‡, 201‡, 192‡ | 176, 90, 84 | **Missed**; [profile and limits](cache-misses.md#what-still-limits-the-storm) |
| | Anonymous memory there, MiB | 748, 754, 758 | 763, 756, 751 | |
| T29 | heartbeats, 150,000/s | 94†, 29, 54 | 19, 22, 46 | Met |
| | 190,000/s | 868‡, 418‡, 451‡ | 188, 148, 68 | |
| | One connection, 200,000 objects, 60,000/s | 736, 9.2, 9.5 | 9.5, 12.0, 8.4 | Met |
| T25 | large-cluster-plain | 25†, 33†, 11.5 | 10.2, 12.8, 40 | **Missed** in one run |
| | storm, 400,000 objects: a watcher 250,000 events behind, s | 1.9, 1.2, 1.1 | 1.1, 1.1, 1.2 | |
| | The slowest of six lists, s | 2.8, 2.2, 2.0 | 2.0, 2.1, 2.0 | |
| | The slowest of three restarts, s | 0.61, 0.77, 0.64 | 0.41, 0.48, 0.45 | |

The third run after the changes had one slow second in heartbeats (63 ms) and one in large-cluster-plain (80 ms). [Later runs](where-the-time-goes.md#why-the-last-were-last) found two causes of such seconds. The fix of the second was not measured on a quiet host. T3 and T5 to T12 were not rerun at full size.

Without those changes, at `b3ebbf4e`:

| # | Load | `c534272` | `b3ebbf4e` | Result |
|---|---|---|---|---|
| T4 | broadcast, 100,000 objects, etcd API, 8,000/s | 319†, 17, 18 | 34†, 18, 20 | Met, against etcd's earlier 2,000/s |
| | 10,000/s | 90†, 36, 42 | 70, 35, 40 | |
| | `WatchBatches`, 8,000/s | 5,243†, 999, 754 | 39, 39, 37 | Met |
| T25 | large-cluster for 24 s | | 3,211†‡, 541‡, 2,818‡ | **Missed**: [the disk](large-values.md#writing-a-value-once) |
| | With a window of 6 s | | 868‡, 2,884‡, 868‡ | |

## The storm at `83019fe`, against `c534272`

One 32-core host, five members, 2 million objects, steps of 8 s, the same generator, alternating. The first pair had up to 10% and 4% of steal time.

| Writes/s | `c534272` | `83019fe` |
|--:|---|---|
| 8,000 | 7.9, 6.5, 5.6 | 8.4, 4.5, 6.0 |
| 40,000 | 42.0, 15.9, 15.1 | 18.9, 18.4, 11.5 |
| 56,000 | 201, 45, 51 | 68, 38, 24 |
| 64,000 | 688 with refusals, 119, 113 | 188 with refusals, 74, 43 |
| Highest rate held | 40,000, 56,000, 40,000 | 40,000, 56,000, 64,000 |

T25 to T34 were measured on the commits that changed them, mostly on a busy host and in short runs: see [large-values](large-values.md),
[proposal-intake](proposal-intake.md), [consistent-lists](consistent-lists.md), [cold-starts](cold-starts.md), [raw-files](raw-files.md),
[history-reads](history-reads.md), [lease-checkpoints](lease-checkpoints.md) and [archive](archive.md).

## The archive at `1fb6d1cd`

With 2 million objects at 8,000 writes/s, a restore with an hour of changes takes 20.6, 25.7 and 30.0 s (target 30), the age is 1.03 s (3) and
the archiver needs 424 MiB (512 MB). The p99 is **missed**: 5.8, 5.1 and 5.8 against 7.2, 4.7 and 4.9. So is the age in large-cluster, with
7.3 s in one run. The uploads are computed as 1.48 times the history (1.5). [archive-restore](archive-restore.md) has the runs.

## Storage and recovery at `c0ab4ee0`, against `c534272`

The runs are from that commit's predecessors, on a shared 32-core host with a load average of 40 to 230, so the times are upper bounds. Runs with a figure for `c534272` alternated.

| # | Measure | Target | `c534272` | New | Result |
|---|---|---|---|---|---|
| T27 | 10.3 million plain objects, one voter: restart after a kill | 5 s | | 1.9, 2.3, 2.0 s | Met, without load |
| | Anonymous memory during the preload and a minute at 7,250/s | 2.5 GB | | 2.0 GB, one run | Met, without a full window |
| | An empty learner fetches 9.6 GB | 70% of `dd` | | 814, 932, 827 MB/s; `dd` 1,800, 2,000, 1,800 | **Missed**: [45%](snapshot-transfer.md#two-requests-in-flight), from 29% |
| | `undelete --in-batches` of 100,000 objects among 120,000, on 8 processors | 10 s | 18.0, 17.5, 19.1 s | 12.9, 9.6, 11.0 s | **Missed** in two runs |
| | `restore --in-batches` of as many changed ones | 10 s | 31.2, 33.4, 31.9 s | 33.8, 28.8, 25.9 s | **Missed** |
| T31 | `large-cluster`, a window of 11 times the live size, with erasure | 1.5 | 3.07 | 1.26 | Met |
| | `encrypted`, a window of 12, with erasure | 1.5 | 3.84 | 1.23 | Met |
| | A window of 3.2, with erasure; of 0.7, without | 1.5 | 4.01; 3.50 | 1.72; 2.10 | **Missed**: [designs](raw-files.md#further-designs) |
| T33 | In the engine, after a restart, behind 29 million revisions: a namespace | 200 ms | 4,990, 4,290, 3,809 | 296, 86, 97 | **Missed** in one run, at a load average of 90 |
| | Ten versions of a prefix | 200 ms | 4,125, 4,428, 3,198 | 259, 57, 95 | **Missed** in that run |
| | A quiet prefix's catch-up | 200 ms | 13,473, 12,258, 11,635 | 152, 66, 104 | Met |
| | A past first page beside 10 million tombstones | 200 ms | 5,432, 4,383, 3,546 | 97, 17, 18 | Met |

On a quiet 32-core host, at `e705a155` and for T32 with the [load's queue](cold-starts.md#tags-in-the-dictionarys-tables). The storm had five members, 2 million objects and steps of 2 s.

| # | Measure | Target | New | Result |
|---|---|---|---|---|
| T32 | A proxy's warm-up on 4 processors | 8 s | 6.9, 7.2, 7.3 s | Met |
| T5 | One watcher | 5 s | 4.2, 4.3, 3.9 s | Met |
| | 500 stalled: write p99, including their creation | Doubled at most | 1.1, 2.2, 9.6 times; no more memory | **Missed** in two runs, and not profiled |
| | 50 lagging, in their first 6 s | The same | 2.1, 1.4, 1.7 times; 23 to 46 MB more | **Missed** in one run |
| T8 | An empty member | 30 s; doubled at most | 2.4, 2.5, 2.5 s; 1.8, 1.9, 1.9 times | Met. `82ccbc7` took twice as long, at 1.1 to 1.3 times |

- **T31** is `BenchmarkWindow` with files of 2 MiB, without the manifest, which these small runs overweight. Its three runs are equal.
- **T33** is `BenchmarkQuietHistory` and `BenchmarkPastList`. The ten versions were not rerun behind 100 million updates.
- **The rewinds** are `BenchmarkLargeStore` with `largeNamespaceCount` 100. Other keys than Kubernetes objects are limited to 20,000 in one restore.
  Each batch indexed the whole plan for its quota check, a third of revctl's serial time. Before that was skipped for namespaces without a quota, the commands took 15.9, 11.3, 14.2 s
  and 36.8, 24.7, 29.7 s. Batches of 4 MiB instead of 1 took 13.1, 9.6, 9.8 s and 30.4, 19.4, 30.0 s, which is within the noise. Both commands together use about 70 s of CPU time in revctl, so 9 s on 8 processors:
  20 to compare, merge and describe each changed object, 14 in the collector, and 12 to read and decode. Planning takes three quarters of the time that revctl waits.

## Slow and distant members

`revbench scenario slow-leader slow-followers --client clientv3 --workload storm-mixed --list-interval 0 --objects 50000
--resources 20 --streams 5 --connections 6 --rate 16000 --duration 3s`, five members, `1fb6d1cd`. The 32-core host ran nothing
else, but had **4 to 40% of steal time** in the first two runs, and up to 15% in the third. Write p99 in ms from 2 s after the
fault's start, and in brackets that of those 2 s. Unless stated, nothing is refused, and reads and deliveries are within three times their healthy p99.

| # | Fault | Runs | Result |
|---|---|---|---|
| T35 | None | 86, 15, 10 | |
| | The leader runs 50% | 688, 22, 14 (1,212, 76, 62) | **Missed** in the first run |
| | 10% | 41, 24, 10 (369, 360, 369) | Met |
| | 5 Mbit/s | 34, 25, 254 (1,147, 1,507 with 4,612 errors, 2,064) | **Missed** in the third run, and for delivery in the second: 38, 55, 754 |
| | 20 Mbit/s | 21, 11, 16 (705, 705, 672) | Met |
| | Stalls | 17, 24, 15 (655, 516, 590) | Met |
| T36 | None | 66, 27, 10 | |
| | Two followers run 50% | 74, 18, 10 (117, 68, 61) | Met |
| | 10% | 78, 15, 11 (2,359, 475, 721) | Met |
| | 5 Mbit/s | 58, 18, 9 (4,456, 2,818, 3,277) | Met. Delivery: 193, 80, 11 |
| | 20 Mbit/s | 32, 21, 9 (705, 606, 885) | Met |
| | Stalls | 22, 19, 12 (352, 434, 369) | Met |
| T37 | 40 ms at 40,000/s: write and read medians, of 80 needed | No result, 109, 106; no result, 102, 98 | **Missed**. The first run was overloaded until its timeout, and the second had 32,065 errors. Without the delay, the write medians were 30 and 25 |
| | `462516e8` on 20 cores without steal time, alternating with `cab6a331`, data in memory | Writes: 94, 107, 94, against 98, 104, 94 | No errors and no regression. **Missed** in the second run of each, and in the first of `cab6a331`. While other programs used those cores, a run was overloaded even before the delay |

Consecutive faults now hit different followers, so each bracket of T36 is a reaction. At `a5a2785`, on a quieter host, 10% and
5 Mbit/s had write p99s of 8 to 12 for both targets, one delivery p99 of 82, and T37's write medians were 96, 129 and 92. There, `c534272` had
623 and 3,649 with a slow leader, 15 and 3,867 with slow followers, and 13,550 to 48,074 refusals.

At peak load, 40,000 writes/s, one member ran 10% of the time, in one run each with at most 7% of steal time. The healthy write p99 was 36.

| Member | Write, read and delivery p99 | The first 2 s |
|---|---|---|
| The leader | 31, 26, 33 | 1,016, 868, 1,180, with 7,017 errors |
| A follower | 40, 34, 45 | 1,999, 590, 573 |

T38 ran for about 5 minutes on a busy host, with one processor for each member. [The designs](equally-slow-members.md) have the simulation's
figures, in which a member can shed when the stalls begin. With processes, none shed during the fault.

| Fault | Changes of leader | Result |
|---|---|---|
| All five run 50%, at 500 writes/s, on an earlier build | 0, in one run | Met |
| All run 10%, and are offered 1,500 writes/s | 1, 0, 1, in 4, 0 and 6 terms | Met |
| All links stall, at 500 writes/s | 1, 1, 1 | Met |
| Twice the capacity, for **only 75 to 85 s** | 0, 0, 0 | 144, 151 and 169% of the capacity completed. 5 minutes are **not shown** |

The overloads ran at once on the 32-core host, each with its generator on 10 cores: `revbench scenario overload --objects 100000 --rate 12000
--duration 3s --overload-duration 300s --server-flag=--history-retention=1m`. The capacities were 15,000, 15,000 and 13,500, and
21,600, 22,600 and 22,900 writes/s completed, in the mean of every fifth second. Each run ended unverified, because a watch stream fell
behind that window of a minute and was canceled as compacted. Earlier, three members on a busy host had no election in three overloads of 5 minutes.

Such a cancellation recurred only when the generator lacked processors, and also on `cab6a331`, so `c5b8d001` is not needed for it. Each pair below ran at once,
with one generator program, `GOMAXPROCS=1` for five members, their data in memory, and 30,000 or 40,000 writes/s offered. No verified run had an election.

| Cores, duration and window | Writes/s completed at `462516e8` | At `cab6a331` | Streams |
|---|---|---|---|
| 10 shared, 90 s, 1 minute | 18,883, 19,969, 19,838 | 19,968, 21,249, 21,315 | All verified, with delivery p99s below 1 s. **5 to 7% fewer writes** in each pair, [unexplained](leads.md) |
| 5 shared, 50 s, 20 s | 13,442 | 12,359 | Verified, with delivery p99s below 1 s |
| Members 3, generator 7, 45 s, 1 minute | 17,868 | 17,952 | Likewise |
| Members 4, generator 1, 50 s, 20 s | No result | No result | On both, a stream on everything was canceled as compacted |
| The same, 25 s, 1 minute, overlapped by another run | 15,071 | No result | The generator's sockets held 3 to 4 MB unread on both. The streams caught up at `462516e8`, and one was canceled at `cab6a331` |

## Across machines at `3ebc7b3`

`3ebc7b3`, with 300 client machines. The four columns of the first campaign each ran three times on the same members, with all three clusters running throughout. Rounds two and three alternated; the
first round's direct, old and etcd runs came last. etcd had a tenth of the objects. The second campaign had other members, of which one lost up to 3 of its 8 cores to steal time in the first two runs.
A separate cluster on the same network was under load during each.

| Writes/s | Proxies | Direct, gzip | Old | etcd 3.7.4 | Proxies, second campaign |
|--:|---|---|---|---|---|
| 3,000 | | | | 44, 88, 44 | |
| 4,000 | | | 27, 35, 30 | 66, 59, 967 | |
| 6,000 | | | | 7,995, 688, 6,685 | |
| 8,000 | 24, 25, 29 | 34, 160, 49 | 2,294, 90, 148 | | 43, 37, 16 |
| 12,000 | | 60, 51, 68 | 7,733, 2,425, 3,932 | | |
| 16,000 | 30, 30, 38 | 92, 121, 98 | | | 36, 31, 24 |
| 24,000 | 49, 42, 65 | | | | 125, 65, 34 |
| 32,000 | 139, 72, 76 | | | | 135, 168, 70 |
| 40,000 | 221, 127, 193 | | | | 246, 135, 221 |

One run refused writes at 32,000/s, and four at 40,000/s.

| # | Target | Result | Figure |
|---|---|---|---|
| T14 | An eighth of the raw bytes with deltas; a third with gzip | Met | Storm: 203 of 2,775 bytes, and 824 to 885 with gzip at 16,000/s. Trace, at `46afbf7`: 215 to 228 of 4,190 |
| T15 | One 8-core machine: 8,000/s for 10 minutes at 50 ms | **Missed** | 803, on a machine with 29% steal time just before the run. At `57b72d3`, with 100 clients and 1% steal time: 27 over 40 s. Old: 7 to 10 s |
| T16 | 25 ms at 8,000/s | **Missed** in four runs of six | 16 to 43 |
| | 40,000/s through proxies | **Missed** | Highest step held: 24,000, 24,000, 16,000; then 16,000, 16,000, 24,000 |
| | 16,000/s directly | **Missed** | 92, 121, 98 |
| | Ten times etcd | **Missed** | etcd held 3,000, no step, 3,000. The ratios are 8, over 8, and 5.3 |
| T17 | Broadcast at 8,000/s in 100 ms | **Missed** in one run of two | 115, 72 through proxies, with 200,000 objects. In a third, 71 proxies had not loaded after the run's limit of 90 s |
| T19 | A proxy for one resource: 64 MB, 5% of a core | Memory met; CPU at the median only | 21 MB (highest 30); 4.2% (highest 12.5%) |
| | For everything: 1 GB, half a core | Memory met; CPU **missed** in four runs of six | 500 MB; medians of 0.45 to 0.57 cores |
| | Adds 1 ms; streams continue in 2 s | Met on one host | 0.58 to 0.64 ms; 1.04 s after a pause. `6906a79`, 200,000 objects |
| T24 | 10 million objects at 80,000/s in 100 ms | **Missed** | One run with 100 clients: 29 at 20,000/s, 104 at 40,000, 623 at 60,000. Over 5 minutes at 80,000, 69,800/s completed with a write p99 of 193 ms, and delivery took 63 s |

### What limits them

- **T15.** Streams on one resource mostly had a p99 of 35 to 130 ms, and the five on everything set the total. That run has no profile. With 100 clients the machine is 70% busy, and half of that is in the kernel.
- **T16.** Members use 2 to 2.5 of their 8 cores. With 300 proxies, [the leader's round trips double](leader-placement.md#a-leader-without-proxies), and [the slowest machine](leader-placement.md) sets the tail. With 100 proxies,
  single runs had 42 ms at 32,000/s and 70 to 107 at 40,000. [Compression](garbage-collection.md) and [fewer packets to proxies](latency-across-machines.md#the-pipeline-again-with-proxies) do not move the p99.
- **T17.** The members send 575 MB/s. The proxies took a median of 50 s to load, against 14 to 17 s on the earlier campaign's machines. The cause is unknown: behind an emulated link, 60 proxies loaded in 15 s with today's code and in 19 s with the earlier.
- **T24.** A proxy for everything uses 2.7 of its 4 cores; [its entry](proxy-cost.md) has the profile. The apply goroutine of the slowest serving member is 82 to 86% busy. That member spends 20% of its CPU in subscription handlers, 18% in preparation
  and 13% on certificates. Another member applied only 58,000 writes/s and stopped serving. The first ten seconds after the proxies' five-minute load also had delays of up to 10 s, which are unexplained.

### An earlier campaign

`46afbf7`, on other machines, where the unchanged old release and etcd were also faster. The two builds were not compared side by side with 300 clients; [with 100, the later code won](garbage-collection.md#result).

| Writes/s | Proxies | Direct, gzip | Old | etcd 3.7.4 | Proxies, clientv3 | Go cache |
|--:|---|---|---|---|--:|--:|
| 4,000 | | | 29, 31, 19 | 35, 66, 31 | | |
| 6,000 | | | | 483, 88, 80 | | |
| 8,000 | 21, 21, 24 | 107, 29, 25 | 92, 47, 34 | | 26 | 19 |
| 12,000 | | 42, 35, 36 | 1,770, 1,409, 737 | | | |
| 16,000 | not run, 28, 25 | 74, 46, 41 | | | 38 | 42 |
| 24,000 | 53, 61, 32 | | | | 44 | 90 |
| 32,000 | 59, 61, 48 | | | | 65 | 127 |
| 40,000 | 143, 78, 68 | | | | | |

Broadcast had 221, 63 and 60. With 100 clients at 8,000/s, T15 had 53 and 59, the trace 29, and encrypted values with 500,000 objects 29. Ten million objects had 803 at 20,000/s and 9,699 at 40,000.

## One host

Full size, unless stated. Each build ran on another 32-core virtual machine. A figure with † had 9 to 20% steal time, and the others at most 5%.

- `a97234a` alternated with old three times.
- `82ccbc7` ran three times, without steal time. Old's figures beside it are single runs. Its run of T5, T8 and T18 exceeded our timeout on a contended host and has no result.
- `7793388` ran once, and so did etcd on the same machine. The ratios to etcd therefore compare two machines.

| # | Target | Result | New | Old | Build |
|---|---|---|---|---|---|
| T1 | 10 ms at 8,000/s; a tenth of etcd's | Met. etcd: 4,325, with errors | 5.4, 4.6, 5.1 | 5.5, 4.2, 6.0 | `a97234a` |
| T2 | Capacity 40,000/s; five times etcd's | Met. etcd: 4,000 | 64,000, 72,000, 48,000† | 48,000, 48,000, 40,000† | `a97234a` |
| T3 | Mixed; encrypted: 20 ms, worst second 100 | Met, with a window of 30 s | 7.2, worst second 9; 7.6, 10 | | `7793388` |
| T4 | Broadcast through the etcd API: four times etcd's capacity | **Missed** in one run. etcd held 2,000/s with 100,000 objects | At 8,000/s: 26, 55†, 26†. At 10,000/s: 52, not run, 66 | 24, 24, 37†; 76, 50.2, 623† | `a97234a` |
| | `WatchBatches`, 100 ms | **Missed** in one run | 43, 164†, 39 | 33, 36, 37; steal time not recorded | `a97234a` |
| T5 | One watcher in 5 s | Met | 3.9, 4.3, 4.3 s | | `82ccbc7` |
| | 500 stalled: write p99 doubled and 256 MB more at most | Met | 1.2, 1.0, 1.1 times; no more memory | | `82ccbc7` |
| | 50 lagging: the same | Met in their first 12 s | 1.5, 1.4, 1.4 times; 16 to 18 MB | | `82ccbc7` |
| T6 | 4 GB for an hour at 2,000/s | Met; 8,000/s and incompressible values not rerun | 3.25 GB. 3% of the 7.2 million writes, offered at 56,000/s, failed | | `7793388` |
| T7 | 1 GB of memory | Met with accelerated history | 780 MB in that run; at most 829 MB in any | 908 MB in overload | `7793388` |
| T8 | 2.4 million writes behind in 15 s, write p99 doubled at most | Met | 3.8, 3.3, 4.2 s; 1.2, 1.1, 1.2 times | | `82ccbc7` |
| | Empty in 30 s | Met | 4.6, 4.9, 5.1 s; 1.3, 1.2, 1.1 times | | `82ccbc7` |
| T9 | Restart in 3 s: a follower; the leader | Met at 8,000/s | 1.9, 2.0, 1.8 s; 2.4, 2.5, 2.6 s | Leader: 1.1 s, with a tenth of the history | `82ccbc7` |
| | The leader, killed at capacity | **Missed** | 3.4, 3.3, 3.2 s at 64,000/s | 2.85 s at 48,000/s | `82ccbc7` |
| T10 | Stall after a kill; pause; stop | Met, without errors on the survivors | 108, 87, 91; 405, 405, 405; 2, 3, 6 | 88; 414; 3 | `82ccbc7` |
| | No needless election | Met | None in three overloads of a minute | None | `82ccbc7` |
| T11 | List in 10 s: current; past | Met with 1.3 million writes of history; clientv3 and etcd not rerun | 8.3, 8.5, 8.3 s; 8.3, 8.6, 8.2 s | 7.6; 7.7 s, with 0.2 million | `82ccbc7` |
| | With a full window, 5 s after a restart of all members | **Missed** | 10.4; 11.1 s, with the storm through clientv3 | | `7793388` |
| T12 | History; read; restore; 10,000 keys | Met | At most 5.5; 5.3; 6.0 ms; 0.17 s | 4.6; 4.6; 5.4 ms; 0.15 s | `82ccbc7` |
| T18 | 500 streams resume in 10 s, write p99 doubled at most | Met | 8.4, 9.4, 8.8 s; 1.9, 1.4, 1.7 times | | `82ccbc7` |
| | 50 delta streams in 30 s | **Missed**, and not rerun | Not current after 32 s with 50,000 objects, where the generator saturates | | `48c140d` |
| T20 | 300 µs at 2,000/s | **Missed** | 647, 638, 635 | 733, 686, 735 | `a97234a` |
| | 110 µs at 8,000/s | **Missed**; 0.87 to 0.88 of old's | 244, 239, 242 | 282, 273, 276 | `a97234a` |
| | 45 µs at capacity | **Missed** | 66, 60, 77† | 90, 89, 92† | `a97234a` |
| | With 10 clientv3 clients and mutual TLS, at 8,000/s | **Missed**; 0.69 to 0.77 of old's | 237, 233, 232; p99 10.5, 10.8, 9.5 | 326, 338, 301†; 11.5, 9.2, 15.1† | `a97234a` |
| T21 | 80,000/s, twice old's; 3 ms | **Missed** | 1.3, 1.5, 1.2† times; see T1 and T2 | | `a97234a` |
| T22 | A burst in 25 ms | Met | 13, 12, 14 | 20 | `82ccbc7` |
| | Overload: 90% completes; write p99 250 ms | Met | Of 128,000/s: 72,000, 77,000, 79,000; 143, 121, 131 | Of 96,000/s: 55,000; 1,475 | `82ccbc7` |
| T23 | Kill at capacity, 150 ms | **Missed** in one run | 143, 172, 135 at 64,000/s | 147 at 48,000/s | `82ccbc7` |
| | Silent loss, a stall of 600 ms | Met at 56,000/s, with relays between the members | 398 to 441 in 3 pauses and 9 partitions | | `82ccbc7` |

T5 to T9 were not rerun with storm-encrypted. The storm's higher steps, of 4 s each:

| Writes/s | New | Old |
|--:|---|---|
| 40,000 | 19, 11, 22† | 22, 15, 37† |
| 48,000 | 16, 13, 44† | 36, 28, 213† |
| 56,000 | 16, 15, 55† | 78, 279 |
| 64,000 | 38, 38, 96† | |
| 72,000 | 55, 48 | |
| 80,000 | 184, 176, with errors | |

etcd had 11, 40, 28, 311 and 4,325 ms at 2,000, 3,000, 4,000, 6,000 and 8,000 writes/s.

### What limits them

- **T4.** Both misses are consecutive steps with 20 and 10% steal time. [Five other runs](watch-batches.md#lz4-in-place-of-the-fixed-tokens) of `WatchBatches`, with 100,000 objects, had 35 to 39 ms. The ratio through the etcd API has no margin: neither version held 10,000/s, and etcd had 51 ms at 2,500/s.
- **T9.** The restart after a kill at capacity was not profiled. At `90a58aa`, with 56,000/s and less history, it took 2.5 to 2.6 s.
- **T11.** The 4,000 pages are sequential, so [the latency of one page](page-pipeline.md) decides. We do not know whether the window, the restart or the host caused the miss. A run with a full window and no restart exceeded our timeout on a host with over 60% steal time.
- **T18.** The write p99 has little margin. [Two earlier resumes](watch-catch-up.md#result-of-these-changes), at `48c140d`, multiplied it by 3.1 and 2.04.
- **T20, T21.** The host is 80% busy where either version saturates, and the generator takes 6.5 cores. The entries on [replication](replication-cost.md), [apply](apply-pipeline.md) and [the gRPC server](grpc-server.md) have the profiles and each change's gain.
- **T23.** The stall alone takes 95 to 111 ms.
- **Unexplained.** The step of 3 s in which T9's follower is killed had a p99 of 100, 68 and 94 ms. The step in which T8's follower is killed and wiped had 7, 7 and 14 ms.

### Regressions that an earlier campaign found

| # | Then | Old, then | Cause and fix |
|---|---|---|---|
| T4 | `WatchBatches`: 1,278, 786, 606 at `6906a79` | 33, 33 | One process decoded Zstandard for 500 streams. [They now get LZ4](watch-batches.md#lz4-in-place-of-the-fixed-tokens) |
| T5 | 50 lagging: write p99 2.6, 2.4 times at `6103c6b` | 1.3 times | The background share used all the write delay that it tolerated. [The tolerance now shrinks with the backlog](watch-catch-up.md#a-guaranteed-slot) |
| T11 | 10.2 to 11.3 s at `90a58aa` | 8.6, 8.9 s | The page prefetch was removed. [A pipeline](page-pipeline.md) replaced it |
| T10, T22 | Overload: delivery in 2.2 to 9.2 s and write p99 229 to 287 at `8fad864`; one election and 1,397 MB at `90a58aa` | 1.6 s; 1,638 | [The generator's readers, and a member that never detected the overload](overload-tail.md). Delivery now takes 156 to 172 ms |

In that campaign, old took 4.1 s for T5's watcher, and 10.2 s for T18's streams at 5.4 times the write p99.
