# Where the time goes across machines

## Questions

One 32-core host has no links, one disk for five members, and the generator on the members' processors. It cannot answer these:

1. In the storm from 300 machines, how much of a write's latency do the round trips and the sync require, where does the rest go, and what breaks first as the rate rises (T13, T30)?
   That needs five 8-core members and 300 clients.
2. With a disk and a link for each member, which rate do `large-cluster` and `heartbeats` hold at full size, also when the leader is killed (T26, T29)?
   That needs five members and six clients.

## The machines

The storm ran at `cd7adc3d`, and the large control plane at `348290d0`. Members have 8 cores. In the storm, the five clients that watch all keys have 8 cores too, and the other 295 one. All are AMD EPYC virtual machines on shared
hosts, and their traffic passes through a tunnel process on each. Every second, each machine recorded `/proc/stat`, its network and disk counters and the round trips of pings to the
members, and each member its [stage timings](../docs/metrics.md#stages-of-a-write). Every run was verified by `revbench merge`.

| Without revstore, on 24 machines | Under 5% of steal time | Over 25% |
|---|--:|--:|
| TCP echo: p50 / p99, ms | 1.6–3.0 / 7–17 | 2.8–8.2 / 11–38 |
| `fdatasync` of 16 KB: p50 / p99, ms | 0.3–0.6 / 0.6–2.1 | 0.6–1.8 / 4–19 |

A disk appended 185 to 350 MB/s. One TCP stream carried 107 to 271 MB/s, and ten from one machine 246 to 488, while the other machines did the same.

**Choosing quiet machines failed.** Under network load, two thirds of the machines had over 15% of steal time. We kept the best of 18, and after the first round the best ten of those and six more.
But steal time moves: the best machine of the second choice, with at most 2.5% in five probes, had 32% a few minutes later and 60% in the next run.

## The storm from 300 machines

2 million objects, five members, a proxy on each client machine, no TLS. The figures are those of run 1 and run 2, unless three are given.

| Phase | Time | Limit | Half; 90%; the last machine |
|---|---|---|---|
| Preload, s | 39, 38 | 10 | 21, 18; 38, 37; 39, 38 |
| Proxy warm-up, s | 56, 38, 56 | 6 | 3.4, 3.4, 3.4; 3.6, 4.3, 4.0; 56, 38, 56 |
| Delivery at 8,000/s: p50, ms | 12.0, 11.5, 14.3 | 11.9, 9.7; idle 5.1 | 13, 12; 18, 18; 23, 31 |
| p99, ms | 59, 98, 84 | 47, 38 | 39, 36; 123, 72; 242, 311 |
| Delivery at 40,000/s: p50, ms | 21.5, 30.7, 17.9 | 13.0, 13.4 | 19, 21; 26, 29; 43, 65 |
| p99, ms | 88, 672, 46 | 33, 41 | 42, 36; 74, 72; 360, 705 |
| Three API servers list everything from their proxies, once, s | 11.5 | 2.4 | 7.5; 11.5; 11.5 |
| All proxies resume after a pause of 258,000 writes, once, s | 3.6 | 0.6 | 0.1; 0.2; 3.6 |
| The leader is killed at 40,000/s, once: no acknowledged write, ms | At most 74 | 15 | Slowest write of that second: 143; 172; 688 |
| It serves again after a start 10 s later, s | 4.0 | 0.8 | |

The storm is open loop and has no end, so its last column ranks the machines by their own p50 or p99. How the limits are counted:

- **Preload.** A member writes 2.9 GB to a disk of 300 MB/s. The leader's 4.3 GB of log on its link take as long.
- **Warm-up.** A proxy for all keys receives 1.1 GB, compressed, on one stream of 190 MB/s. The other 295 need 3 GB in all, which is 1.5 s on five links.
- **Delivery.** A write needs a round trip to a member, one to the leader unless it is there already, the second fastest of the leader's four, and one sync. The limit is that sum for pings drawn at random
  from the same step. So it includes the steal time and the tunnels' queues of that step, which our own load partly causes. "Idle" uses 1.7 ms and 0.33 ms instead.
- **List and resume.** The CPU time of the client machine, over its 8 cores. The links would allow less.
- **Kill.** An election and its first entry take three round trips. The member missed 145 MB of log, on one stream.

Members' shares of the processors' time, in %, up to the 90% or over the whole step. The kernel's share is almost all sending and receiving, and includes the tunnel's system calls.

| Run 1 | Computing | Kernel | Waiting for the disk | Steal time | Idle | Idle for what | Disk busy | Leader sends, MB/s |
|---|--:|--:|--:|--:|--:|---|--:|--:|
| Preload | 25 | 16 | 1 | 7 | 52 | The one apply goroutine, which is 97% busy | 15 | 121 |
| Warm-up, the four that served | 64 | 17 | 0 | 3 | 16 | | 3 | 225 |
| 8,000/s | 10 | 19 | 1 | 20 | 51 | The network; apply is 9% busy | 22 | 13 |
| 40,000/s | 21 | 23 | 1 | 9 | 46 | The same; 19% | 16 | 55 |
| 80,000/s | 33 | 26 | 1 | 3 | 38 | The same; 36% | 13 | 105 |
| The 3 s after the kill | 25 | 22 | 1 | 14 | 39 | The network | 19 | |
| The listing clients instead | 19 | 12 | 0 | 19 | 50 | Their previous page | 0 | |
| The five large clients, resuming | 23 | 10 | 0 | 31 | 37 | Events are applied in order | 0 | |

The median client is 96% idle in the preload, 69% in the warm-up, 87% at 8,000/s and 74% at 40,000/s, waiting for members or for its next write. At 8,000/s, a third of the leader's profile is
system calls and `futex`. At 80,000/s, no function of revstore has over 6%.

The mean time of a write on its member, in ms:

| Run 1 | Admit | To the leader and back | Commit | Queue and apply | Sum | The sync, within the commit | Median ping between members |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8,000/s | 0.2 | 3.9 | 3.8 | 0.5 | 8.4 | 0.9 | 4.0 |
| 40,000/s | 0.9 | 6.4 | 5.5 | 1.1 | 13.9 | 0.7 | 4.7 |
| 80,000/s | 1.6 | 11.3 | 10.7 | 3.1 | 26.7 | 0.9 | 6.4 |

### Why the last ones were last

- **Preload: a slower machine.** The clients finish in groups of 60, one for each member, since a member answers only what it has applied. In run 1, the member with 35 to 49% of steal time applied 33,000 to
  54,000 objects a second, and the others 65,000 to 80,000. Its clients then waited for its backlog. `c534272` took 47 and 34 s, and etcd 66 and 85 s.
- **Warm-up: more work.** The five proxies for all keys load 100 times the objects, in 25 to 56 s. The slowest of run 1 had 31% of steal time.
- **Delivery: a slower machine.** Those five receive half of all events. In each of the six steps above, one of them alone had 54 to 100% of the slowest 1%.
  At 40,000/s, it had 38% of steal time in run 1 and 58% in run 2. In run 1 at 8,000/s, it was quiet, but its member had 43%.
- **List, resume and kill: slower machines again.** The last to list had 39% of steal time against 8 and 11%, and the last to resume 49%. The six clients with the slowest writes at the kill had 59 to 82%, and such clients
  were as slow before it. The 68 proxies of the killed member reported 283 writes with an unknown outcome. No other write failed.

### Rising rates

Delivery p99 in ms, of three alternating rounds. The first step lasts 20 s through proxies and 12 s directly, and the others 8 s. Direct clients advertise gzip. etcd has all 2 million objects, in 8 GB. A ‡ marks refusals.

| Writes/s | Proxies | `c534272`, proxies | Direct | `c534272`, direct | etcd 3.7.4 |
|--:|---|---|---|---|---|
| 2,000 | | | | | 35, 24, 21 |
| 4,000 | | | | | 51, 46, 84 |
| 6,000 | | | | | 107, 127, 27,263‡ |
| 8,000 | 59, 98, 84 | 42, 59, 88 | 16, 74, 39 | 20, 57, 45 | 2,753‡, 3,146‡, 23,069‡ |
| 16,000 | 36, 50, 44 | 115, 78, 64 | 26, 43, 46 | 143, 76, 193 | |
| 24,000 | 34, 50, 31 | 459, 410, 68 | | | |
| 32,000 | 35, 65, 30 | 131, 279, 40 | | | |
| 40,000 | 88, 672, 46 | 107, 104, 160 | | | |
| 48,000 | 164, 500, 205 | 92, 80, 1,278 | | | |
| 64,000 | 836, 238, 426‡ | 148, 113, 1,966 | | | |
| 80,000 | 160, 410‡, 803 | | | | |
| 100,000 | not run, 295‡, 786‡ | | | | |
| 120,000 | not run, 393‡, 344‡ | | | | |

Nothing collapses. Of 100,000 writes/s, 87,700 and 88,700 complete, and of 120,000, 77,200 and 98,400, with a write p99 of 217 to 303 ms.
At 120,000/s in run 2, a member without steal time had a queue on its link to the leader, and judged itself slow for 3 s. Its proxies stayed away for the whole step, which is why less completed there.

Five further minutes at 8,000/s through proxies had a p99 of 70, 82, 72, 61 and 63 ms, and no error. We did not spend 190 core-hours on the 30 minutes of T13, which they already miss.

**These runs overweight the five large clients,** through [a bug of revbench](bugs/revbench-overweights-hot-shares.md) that their breakdown exposed. Scaling each share's histogram to its event count changes a p99
by a factor of 0.5 to 2.1, in both directions. Through proxies it gives 74, 82, 74 at 8,000/s, 38, 61, 34 at 32,000/s and 76, 328, 44 at 40,000/s.

## The large control plane from six machines

Five members and six 8-core clients, with mutual TLS. `large-cluster` runs through clientv3, which advertises gzip. Each figure is one run, and neither `c534272` nor etcd was run.
The windows were 2 minutes for plain values and 1 minute otherwise, so that expiry ran. Encrypted values had 2 million objects, since 31 GB exceed the disks' 24.

| `large-cluster-plain`, 10.26 million objects | Time | Limit | Half; 90%, which is the last of six | Computing | Kernel | Waiting for the disk | Steal time | Idle |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| Preload, s | 242 | 80 | 161; 242 | 25 | 14 | 1 | 6 | 53 |
| Warm-up of a proxy with 5.26 million objects, s; the clients' shares | 199 | 35 | 174; 199 | 21 | 6 | 0 | 4 | 70 |
| 29,000/s through proxies for 5 minutes: p50, ms | 22 | 8–9 | 22; 25 | 32 | 13 | 2 | 7 | 46 |
| p99, ms | 639 | 28–38 | 262; 1,868 | | | | | |
| 29,000/s directly for 30 s: p50, ms | 31 | 12 | 29; 55 | 37 | 21 | 2 | 11 | 29 |
| p99, ms | 4,063 | 31 | 125; 4,325 | | | | | |
| The leader is killed: no acknowledged write, ms | 223 | 10 | Slowest write of that second: 295; 434 | | | | | |

Limits are counted as above: a member writes 24 GB in the preload, and a proxy receives 6.4 GB. A member idles in the preload behind its apply goroutine, and later waits for the network: at 29,000/s, a write spends
12 of its 15 ms there. The last client of the direct run had 39% of steal time, and the three best 3 to 7%. Through proxies the last had 15% against 6 to 8%.

**The full rate held at full size for 5 minutes,** which no run had shown. The write p99 was 143 ms, and the median second had a delivery p99 of 80 ms. 538 writes had an unknown outcome at the kill, and 3,867 of
8.7 million were refused later. No Node Lease write took over 431 ms. The killed member fetched a snapshot and served 21 s after its start. A list of a million Pods through a proxy took 46 s.
After a final overload, members had 12.5 to 12.9 GB of disk and 2.5 to 2.8 GB of anonymous memory.

Delivery p50 / p99 in ms, in steps of 8 to 30 s:

| Workload | Writes/s: latency | Most completed | First limit |
|---|---|--:|---|
| Plain, direct | 7,000: 25 / 64. 14,500: 15 / 96. 22,000: 18 / 123. 29,000: 31 / 4,063, none refused | 36,800 | A client with steal time |
| Plain, proxies | 58,000: 1,278 / 9,962, 42% refused | 30,800 | The apply goroutine, 59 to 93% busy |
| Encrypted, direct | 6,000: 11 / 311. 12,000: 17 / 442. 18,000: 28 / 2,687, none refused. 29,000: 213 / 25,166, 21% refused | 23,500 | The leader's link, at 523 MB/s |
| `heartbeats`, direct | 50,000: 16 / 623. 100,000: 39 / 10,154, 5% refused | 169,600 | One stream, at 65 to 190 MB/s |
| With gzip | 50,000: 13 / 40. 100,000: 21 / 152. 150,000: 721 / 8,651, 1% refused | 194,100 | The streams, at 28 to 47 MB/s |
| Through proxies | 50,000: 14 / 82. 100,000: 17 / 37. 150,000: 35 / 115, 2% refused | 153,500 | About 25,000 writes/s for each proxy; not profiled |

The first `heartbeats` row ran without TLS at `cd7adc3d`, on the storm's machines.

Encrypted values through proxies held 12,000/s for 5 minutes, with a p50 of 17 ms. The minutes had a p99 of 672, 606, 1,999, 15,991 and 12,059 ms; the rise is the reload below. Our script killed the leader and, by mistake,
its successor 0.5 s later. Writes stalled for at most 213 ms, 350 had an unknown outcome, and none was refused. The slowest Node Lease write took 607 ms. The two served 12 and 20 s after their starts.

## Hard cases

No run had a wrong answer.

**A bulk load outruns the majority.** The leader appends as fast as it applies, and the followers only have to log. A follower that falls 3 s behind forwards its calls, so its clients no longer slow the load either.
In the preload of 10 million objects, the apply goroutines were mostly over 80% busy, and four were a little slower than the leader's. Three members did not serve for 3 minutes, and four for 80 s of those. One was 36,000
entries behind, and needed over 5 minutes. The steps that followed at once had a p99 of 287 ms at 7,000/s and 9 s at 14,500/s, on two members; the table has their repeat. Had the leader failed, no member could have served
for some seconds. The leader should wait while a majority's applied indexes, which it already receives, are over a second old. That changes admission, so it was left for after the release:
`TestScenarioLeaderWaitsForApplyOfMajority` is expected to fail, and the known issues have a row.

**A proxy reloads its busiest range when the link has no room for it.** Encrypted values at 18,000/s are 64 MB/s on a proxy's one connection. After 90 s, the input of the proxies rose to 90 to 230 MB/s.
By arithmetic, that is when the copy of the Pods reaches its 512 files, whose size assumes records of 1 KB, and is loaded again. Those loads failed and were repeated, because the shortened window or further changes overtook them.
The listing client's streams fell 814,000 revisions behind, and after 279 s its list was refused as compacted. So that run has no result. For 12,000/s, the same arithmetic predicted a reload after 120 s,
and it began after 130. The input then stayed at twice its level, and four loads were interrupted. Sizing the files by the first loaded values should avoid the reload; it was not tried.
`TestCopyOfLargeValuesIsNotReloadedAfterFewUpdates` reproduces it, and passes with values of 1 KB.

## What stands in the way

**Steal time, for every p99.** The 370 seconds at 8,000/s through proxies, by the highest steal time among the members and the five large clients:

| Highest steal time, % | Seconds | Ping: p50 / p99, ms | Delivery: p50 / p99, ms |
|--:|--:|--:|--:|
| Under 10 | 1 | 1.8 / 4.4 | 9.5 / 18 |
| 10–20 | 9 | 2.0 / 6.8 | 9.7 / 23 |
| 20–30 | 25 | 2.0 / 9.0 | 10.0 / 34 |
| 30–40 | 75 | 2.8 / 17 | 14.6 / 56 |
| 40–50 | 186 | 2.7 / 21 | 14.3 / 61 |
| Over 50 | 74 | 3.6 / 31 | 19.5 / 104 |

A single ping then takes as long as the target allows for a write. At 8,000/s, the median is 1.0 to 1.2 times its limit in the short runs and 1.7 to 2.2 times in the long one, and the p99 1.3 to 2.6 times.
The lower p99 at 24,000/s than at 8,000/s looked like a delayed acknowledgement, but the histogram has no second mode, and those steps had less steal time. The campaign at `46afbf7`, with a p99 of 21 to 24 ms, had
quieter hosts, and `c534272` was as slow here as today's code. A member with 43% of steal time kept its proxies, since its writes took 20 ms against 7 to 10, which is within [the threshold](../docs/slow-members.md).

**The network, for the storm's capacity.** At 80,000/s, members are 38% idle and apply is 36% busy, but the two trips to the leader take 22 of a write's 27 ms. Each is nearly twice a ping, while the leader sends 105 to
150 MB/s in 52,000 packets a second. Why TCP waits longer than a ping there was not determined.

**The one apply goroutine, for bulk loads,** at 4 times the limit with 2 KB objects and 3 times at full size. It is 97% busy while half of the processors idle.

**One goroutine that inflates, for a large warm-up,** at 6 to 9 times the limit. A load always fills its link, so the member compresses it. We first suspected the member's compression, which is already parallel. A proxy's profile has 0.72 of a core
in the receive of one chunk after the other, 86% of that in the standard library's inflate, while 6 of its 8 cores idle. It loads 60,000 to 70,000 objects a second, and one proxy loaded about 100,000 for some seconds without compression.
grpc-go inflates within `RecvMsg`, so the remedy is several streams for one range. A proxy serves whole values meanwhile, so this delays no event.

**The leader's link, for encrypted values.** 29,000 writes/s need 430 MB/s for the four followers alone, of about 500. This revises [the earlier finding](large-cluster-across-machines.md#what-follows), whose members were starved before that.
