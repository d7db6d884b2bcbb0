# Figures of the first release across machines

These figures come from [`revbench`](../docs/revbench.md) on up to 300 client machines, at commit `8fa0d1e` unless another is named. The comparison
gives the lowest and highest of three runs; every other figure is from **one run**. [Performance](first-release-one-host.md) has the figures for one
host and the definitions.

## Hardware

All machines are AMD EPYC virtual machines on shared hosts, with 4 GiB of memory per core and real fsyncs. Unless stated, members and
replicas have 8 cores and clients 1. There is no TLS. **The network and the hosts limit most of these runs:**

- Traffic passes through a user-space tunnel on each machine. One TCP stream gets 70 to 240 MB/s between idle machines, and as little as 15 MB/s between busy ones.
- A round trip between members takes 2 to 5 ms at the median during the storm, and up to 18 ms at p99. A write needs three.
- The hosts take up to 1.6 cores from a member as steal time. That varies by the minute, and can double the latency. Figures from different hosts are not comparable.

## Targets

| Target | Result | Commit |
|---|---|---|
| [The storm for 30 minutes](#the-storm-for-30-minutes) with a delivery p99 of at most 25 ms | Missed | `8fa0d1e`, `8caf614` |
| [10 million objects](#ten-million-objects), 5,000 streams, 80,000 writes/s for 5 minutes | Missed | `8caf614` |
| [`WatchBatches`](#replicas-and-snapshots) to 500 streams at 8,000 writes/s, p99 at most 100 ms | Missed | `8caf614` |
| Writes [stall](#failover) at most 1 s after a silent loss of the leader | Met, except directly after a late heartbeat | `8fa0d1e` |
| 4 GB of disk for [an hour at 2,000 writes/s](#a-full-window) | Met | `e99421f` |
| 12 GB of disk for [an hour at 8,000 writes/s](#an-hour-of-storm) | Met, on a single member | `8fa0d1e` |
| At most 1 GB of anonymous memory with [a full window](#a-full-window), flat over time | Met | `e99421f` |
| A [snapshot transfer](#replicas-and-snapshots) at 70% of the link's rate | Met | `7e8adee` |

## The storm for 30 minutes

Five hosts, 2 million objects, 8,000 writes/s, 500 streams, 300 shares:

```sh
revbench run storm --endpoints "$ENDPOINTS" --rate 8000,8000,8000 --duration 30m,45s,45s \
  --shares 300 --share "$SHARE" --start-time "$START" -o "$SHARE.share"
revbench merge *.share
```

| Run | Period | Delivery p50, ms | p99, ms | p99.9, ms | Write p99, ms | Errors |
|---|---|--:|--:|--:|--:|--:|
| `8fa0d1e`, 100 client machines | 30 minutes | 14.8 | 80 | 2,032 | 32 | 0 |
| | 45 s in which the leader is killed | 17.9 | 10,224 | 11,010 | 41 | 675 |
| | 45 s in which a follower loses power | 26.1 | 17,826 | 18,793 | 70 | 3,102 |
| `8caf614`, 300 client machines | 30 minutes | 11.5 | 26.6 | 55 | | 0 |
| | 45 s in which the leader is killed | 23.6 | 46 | 221 | | 551 |
| | 45 s in which a follower loses power | 28.7 | 7,602 | 10,748 | | 3,148 |

The run on 100 machines is fully verified, with 151 million events. **The run on 300 machines, the target's size, is only partly verified**,
because four of them were lost and `revbench merge` refuses such a run. A modified merge of the other 296 shares checked the events of 96
resources against the acknowledged writes, and the remaining streams only against each other.

In the run on 100 machines:

- A member used 1.5 to 1.6 cores, at most 672 MiB of anonymous memory and 4.9 GB of disk. There was no election before the kill.
- The five streams on everything take half of all deliveries, at 17.5 MB/s each. Three of their clients reported a lag at times, mostly in the minutes with the most steal time.
- After the kill, writes stalled for at most 261 ms, and none took over 0.56 s. One stream then received less than the write rate until the load ended, which sets the p99 of both fault periods. [Its network path was congested](latency-across-machines.md#one-stream-after-a-failover).
- The killed member served 1.8 s after its start, and the one that lost power after 6.3 s. Each was down for 10 s.

In both runs, all errors came from connections to the failed member, or from clients without another connection. After a power loss, some
streams resume only after 10 s: a client that only reads gets no reset from that machine, and waits for its keepalive.
[Two thirds of the median are network round trips](latency-across-machines.md).

In a separate run at `8caf614`, a follower's disk at 20 IOPS for 22 of 30 s raised the delivery p99 from 31.7 to 32.8 ms.

## Comparison with etcd and the baseline

revstore, the baseline (`18e7407`) and etcd 3.7.4 ran in turn on the same machines, each time as a new cluster with 200,000 objects and 25 client
machines. The tables give the **delivery p99 in ms**; † marks errors in at least one run. The warm-up is 10 s for storm and 2 s for broadcast.

```sh
revbench run "$WORKLOAD" --endpoints "$ENDPOINTS" --objects 200000 --rate "$RATES" --duration 10s --warmup "$WARMUP" \
  --shares 25 --share "$SHARE" --start-time "$START" -o "$SHARE.share"
```

### Five members on five machines

| storm, writes/s | 2,000 | 4,000 | 8,000 | 16,000 |
|---|--:|--:|--:|--:|
| revstore | 24–36 | 32–41 | 184–2,556 | 4,981–11,010 |
| baseline | 27–29 | 37–46 | 70–287 | |
| etcd | 40–70 | 66–770 | 2,818–6,554 † | |

| broadcast, writes/s | 125 | 250 | 500 | 1,000 |
|---|--:|--:|--:|--:|
| revstore | 34–37 | 38–44 | 45–56 | 61–1,966 |
| baseline | 36–38 | 40–50 | 49–61 | 573–3,867 |
| etcd | 41–52 | 53–63 | 82–92 | 250–3,932 |

One member lost 0.9 cores or more to steal time in every run. At 8,000 writes/s, revstore's delivery p99 was worse than the baseline's in two of three
rounds, because streams on everything fell behind; that follows the steal time, and [equal emulated links show no such difference](latency-across-machines.md#the-storm-against-the-baseline). The write p99
at that rate was 44–55 ms for revstore, 72–180 ms for the baseline and 852–5,505 ms for etcd.

### Five members on one machine

| storm, writes/s | 500 | 1,000 | 2,000 | 4,000 | 8,000 |
|---|--:|--:|--:|--:|--:|
| revstore | | | 16–23 | 36–96 | 7,471–9,699 |
| baseline | | | 38–152 | 180–1,278 | 3,539–10,224 † |
| etcd | 14–17 | 24–54 | 125–193 | | |

| broadcast, writes/s | 25 | 50 | 100 |
|---|--:|--:|--:|
| revstore | 23–27 | 32–42 | 100–3,604 |
| baseline | 27–43 | 37–45 | 92–483 |
| etcd | 23–29 | 32–34 | 50–63 |

All events pass through the machine's one tunnel: about 100 MB/s at 100 broadcast or 4,000 storm writes/s. etcd has the lowest p99 at that
broadcast rate, but [the two are equal behind the same emulated link](latency-across-machines.md#broadcast-against-etcd). etcd's runs did not alternate with the others, so the tunnel's rate may have differed. They came
last, with lower storm rates: two runs with steps of 4,000 and 8,000 writes/s had not finished a minute after the load ended, and have no result.

## Failover

The longest pause between acknowledged writes on the surviving members, during [storm-mixed at 8,000 writes/s](real-machines.md#the-release-check).

| The leader | Pause, s |
|---|--:|
| Loses power, is paused or cut off, or cannot send | 0.47–0.59 |
| Cannot receive | 0.66–0.71 |
| Is paused after a late heartbeat, which [extends the timeouts](../docs/formats/consensus.md#failover) | 0.84–0.97 |
| Cannot receive after a late heartbeat | 1.01–1.15 |

## Ten million objects

Commit `8caf614`, `--objects 10000000 --resources 1000 --streams 5000 --watch-batches`, five hosts, 200 client machines, steps of 10 s.

| Writes/s | Replicas | Write p99, ms | Delivery p50, ms | p99, ms | Refused | Member's CPU, cores | Share of time in apply |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 8,000 | 0 | 49 | 22 | 65 | 0 | 2.2–2.7 | 23–41% |
| 20,000 | 0 | 270 | 82 | 4,325 | 0 | 3.2–4.2 | 37–67% |
| 40,000 | 0 | 1,180 | 770 | 20,724 | 21% | 4.2–5.1 | 63–98% |
| 80,000 | 0 | 2,949 | 2,032 | 23,373 | 63% | 4.7–5.2 | 58–99% |
| 8,000 | 10 | 36 | 113 | 5,505 | 2% | 1.8–2.3 | 22–57% |
| 20,000 | 10 | 90 | 61 | 22,020 | 0 | 2.6–3.0 | 33–51% |
| 40,000 | 10 | 393 | 1,344 | 28,829 | 2% | 3.3–4.4 | 51–96% |
| 80,000 | 10 | 3,080 | 3,408 | 30,382 | 56% | 3.7–4.7 | 52–98% |

**The serial apply step limits writes** to 30,000 to 39,000 a second. Delivery falls behind earlier: at 20,000 writes/s, the
tunnels of the busiest member and replica take 0.8 of their one core. No process used more than 2 GiB of anonymous memory. The run with replicas
began with a silent leader, an election and writes of up to 7 s, for an unknown reason; its first step includes the recovery from that.

Under a bulk load that saturates the cluster, the slowest member falls behind and refuses requests until it has caught up, which took over
2 minutes here. A leader that lags [transfers leadership](../docs/formats/consensus.md#failover). Give clients the endpoints of all members.

## Replicas and snapshots

Commit `7e8adee`, during the storm at 8,000 writes/s. The replicas had 4 cores and served no watches.

| Replicas | Leader's CPU, cores | Peer traffic that it sends, MB/s |
|--:|--:|--:|
| 0 | 1.5 | 9.5 |
| 5 | 1.6 | 21 |
| 9 | 1.6 | 31 |

An empty replica received a snapshot of 3.1 GB in 19.3 s, or 161 MB/s, where a plain TCP stream had just reached 195 MB/s. The write p99 rose
from 22 to 30 ms at most. The source is not chosen by its speed: with four or five concurrent transfers, each took 15 to 81 s.

At `8caf614`, `broadcast --watch-batches` had these delivery p99s in ms, in steps of 10 s. The rows are from different hosts. In the first,
a client machine was lost, so the streams were checked only against each other.

| Watches are served by | Client machines | Objects | 2,000 writes/s | 4,000 | 8,000 |
|---|--:|--:|--:|--:|--:|
| The five members | 300 | 2,000,000 | 55 | 88 | 23,069 |
| Ten 8-core replicas | 200 | 200,000 | | 42 | 125 |

## A full window

Commit `e99421f`, five 4-core members, ten 2-core clients. `storm-mixed --list-interval 0` ran for 85 minutes on 2 million objects with the
default window, at 2,000 writes/s and for three single minutes at 8,000. Its 11.3 million writes had no error, and 124 million events were
verified. One member was down from minute 55 to minute 75. The [journal](real-machines.md#the-soak) has the course over time.

| Measure | Result |
|---|---|
| Disk per member while the window holds 7.21 million writes, an hour at 2,000/s | 3,613 to 3,639 MB of storage and 268 MB of log. The file system's peak is 3,968 MB |
| The same with one minute at 8,000/s in the window | 3,732 MB of storage; the peak is 4,080 MB |
| Anonymous memory from minute 68 on | 786 to 806 MiB, and 843 MiB while serving a snapshot |
| Delivery p99 of a minute at 2,000/s | 14 to 22 ms before expiry, 16 to 32 ms with it |
| Delivery p99 of the minutes at 8,000/s | 68 and 66 ms before expiry, 92 ms with it |
| A member returns after 20 minutes | Serves after 21 s, of which 19 s are the snapshot. It briefly needs 6.0 GB of disk and 915 MiB of memory. That minute's write p99 is 33 ms, against 24 ms before |

## An hour of storm

One member and the generator share a 4-core machine. The run has 2 million objects and the default window; its 31.7 million writes had no error.

```sh
revbench run storm --server revstore --nodes 1 --streams 1 --connections 30 --list-interval 0 --duration 66m
```

| Minute | 5 | 15 | 30 | 45 | 60 | 66 |
|---|--:|--:|--:|--:|--:|--:|
| Disk, MB | 2,146 | 3,200 | 4,786 | 6,379 | 7,999 | 8,232 |
| Highest anonymous memory so far, MiB | 649 | 649 | 674 | 674 | 674 | 703 |

**storm-mixed failed in the same setup.** It kept the machine near saturation, and from minute 42 on, retries sustained an overload. The current version
[recovers in a reproduction of that](overload.md#result), but has not run for the whole hour.
