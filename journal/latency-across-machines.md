# Delivery latency across machines

## Problem

The storm from 300 machines had a delivery p99 of 30.2 ms against a target of 25 ms, and a median of 11 ms where one host has 2 to 3.
It had never been profiled. The question was how much of that the store can change.

## Method

Five 8-core members at commit `5eb274d`, 2 million objects, 8,000 writes/s, 25 or 100 one-core clients. The hosts' steal time
changes the p99 by a factor of two within minutes, so separate runs cannot be compared. A throwaway build instead switched between
variants every 4 s, by the wall clock and on all members at once. Each variant got 5 to 12 such steps in one verified run, and the
figures are the medians of those steps.

## Where the time goes

A write that enters at a follower crosses the network six times. With 100 clients and little steal time:

| Stage | ms | Source |
|---|--:|---|
| Three round trips: client and watcher, forward and commit, replication | 8.3 | TCP echo between members under load: 2.2 to 3.2 ms, against 1.5 to 2.2 ms when idle |
| Waiting for one of the two pipeline slots | 1.1 | What a deeper pipeline gains |
| Log sync | 0.8 | `etcd_disk_wal_fsync_duration_seconds` |
| Apply, one run of 14 writes | 0.9 | `revstore_apply_duration_seconds` |
| gRPC, wake-ups, the generator's lag | 1.3 | The remainder |
| Median delivery | 12.4 | |

A member uses 1.4 to 1.6 of its 8 cores, and its tunnel 0.5. In the leader's CPU profile, system calls have 19%, `futex` 7% and
`delta.Apply` 6%; no other function has 5%. A follower sends 11,000 packets a second and receives 10,000. That is about one
packet per watch response, request or peer message, plus TCP's acknowledgements, so no message is split and no ping is sent.

The tail follows the time for which the host does not run a virtual CPU. Every hop wakes an idle one, several times:

| Steal time of the leader, cores | Of the worst follower | Echo p99 under load, ms | Leader's sync, ms | Delivery p50, ms | p99, ms |
|--:|--:|--:|--:|--:|--:|
| 0.02 | 0.33 | not measured | 0.7 | 12.0 | 23 |
| 0.05 | 0.43 | 5 to 20 | 0.9 | 12.4 | 24 |
| 0.09 | 0.92 | 6 to 14 | 0.9 | 14.1 | 27 |
| 0.99 | 0.26 | not measured | 1.9 | 19.5 | 37 |
| 1.21 | 0.43 | 8 to 22 | 2.3 | 27.4 | 100 and more |

## Variants

Delivery p50 / p99 in ms. Each column is one run; compare only within a column.

| Variant | Healthy leader, 100 clients | Healthy leader, 25 clients | Leader with 1 core of steal time, 25 clients |
|---|---|---|---|
| Two uncommitted entries | 12.4 / 23.8 | 14.1 / 27.1 | 19.5 / 36.9 |
| Four | | | 19.5 / 41.0 |
| Eight | 11.3 / 23.3 | 13.7 / 28.2 | 18.4 / 34.8 |
| Sixteen | | 13.4 / 27.9 | |
| Eight, those beyond two at least 1 ms apart | 11.6 / 25.9 | | |
| Followers broadcast their acknowledgements, two entries | | | 17.4 / 36.9 |
| The same with the deeper pipeline | 11.3 / 25.6 | 13.3 / 27.9 | 16.4 / 34.8 |
| Followers always coalesce forwards | | | 19.5 / 39.9 |
| Watch sends not paced; paced at half the rate | | | 20.5 / 42.0; 21.0 / 37.9 |
| `GOMAXPROCS=4` | | | 21.0 / 42.0 |
| Reno instead of BBR | | 14.5 / 28.4 | |

- **No variant moves the p99** by more than its spread among the steps of one variant, which is 20 to 28 ms in the first column.
- **A deeper pipeline gains up to 1.1 ms of the median** and costs the leader 8% more CPU, for 2,000 entries a second instead of 580.
- **Broadcast acknowledgements** let a follower commit one hop earlier. That gains 0.3 ms with a healthy leader and 2 ms with a starved
  one. Every follower would have to apply the quorum rule for absent and returning members, which is too much risk for no gain in the p99.

## A wrong guess

With a starved member, and at 16,000 writes/s, the streams that take every change fell seconds behind while writes stayed fast. The
machines use BBR, whose window derives from the minimum round trip, here a tenth of the usual one, so BBR was the suspect. CUBIC was
no better: 29 against 23 ms at 8,000 writes/s, and the same backlog at 16,000. `ss` showed 1 MB in flight, 2.5 MB unsent in the socket and a
round trip of 30 to 100 ms. The store had handed the events to the kernel, and the path between those two machines carried only 25 to 50 MB/s.
An idle TCP stream between two machines gets 73 to 236 MB/s, depending on the pair.

## Result

The pipeline stayed at two entries. The 30-minute run at `8caf614` had a p99 of 26.6 ms, so the target is still missed. In its two-minute
periods, the median second had a p99 of 18 to 23 ms while no member lost more than half a core, and 24 to 28 ms in the five
periods in which one did.

With 10 million objects and 5,000 streams, four of five members spent 92 to 99% of the time in the serial apply step at an offered 80,000
writes/s, and acknowledged 30,000. One of them used 5.1 of its 8 cores at 40,000 to 80,000 offered. Its profile had 30% in watch streams,
21% in the workers that load values, 18% in request handlers, 10% in gRPC's writers and 9% in garbage collection. The apply goroutine itself had
12%, or 0.6 cores, so it waits for a third of its time, for its workers or for a core. Moving the streams to ten replicas raised the
acknowledged rate to 35,000 to 39,000 writes/s, and apply was still saturated.

## Streams that fall behind on a slow path

Three later [results](real-machines.md#measurements-at-8fa0d1e) looked like defects of the store. We examined their share files again, and repeated them
on one host, at `8fa0d1e`'s watch code. Its kernel has no netem, so a throwaway program relayed packets between TUN devices in two network namespaces, with a rate, a delay,
a bounded queue and random stalls. TCP ran end to end, with BBR and an MTU of 60,000, as on the machines. Data was on tmpfs, and the round trip was 2 ms unless stated.

### One stream after a failover

The share files show a queue in the network. Each client machine ran three processes. The table has the median over 30 s of each second's highest latency, in ms:

| Share | Streams | Delivery before the kill | After it | Write after it |
|---|---|--:|--:|--:|
| 199 | One on everything | 20 | 7,545 | 17 |
| 99, on the same machine | Narrow | 22 | 125 | 23 |
| 198 | One on everything | 55 | 1,044 | 23 |
| 98, on the same machine | Narrow | 17 | 107 | 23 |
| The other 296 | | | 41 at most | |

A narrow stream of another process shares nothing with its neighbour in the member that it does not share with all other streams. It does share the
network path. After the second fault had moved connections again, the writes of share 299, also on the first machine, took 148 ms against a median of 34.
And the lag of share 199 grew fastest at its start, to 0.6, 1.2 and 1.7 s in successive seconds. The member holds that much in memory, where no throttle applies.

| Suspect | Experiment at 8,000 writes/s, one run each | Verdict |
|---|---|---|
| The path carried 13.5 MB/s | On such a link, clientv3 lost 1,800 revisions a second, as the stream did, at the same rate from memory and from storage. The link was full | Reproduces it |
| The catch-up throttle | One watcher, 40,000 revisions behind on a member that was paused half of the time beside busy loops, was current within 1 s | Not this case, but [several watchers did not converge](watch-catch-up.md#a-member-that-is-paused) |
| clientv3's flow control, the bytes in flight, socket options | At 25 MB/s with a round trip of 18 ms, it gained 4,000 revisions a second, which is the link's rate. The receive window limited TCP for 1.5% of the time | Refuted |
| revbench's flow control, the pacer | On a saturated link, 2 to 3 MB were unsent in the member's socket, in segments of 54 KB | Refuted |

Why those two paths were so slow cannot be determined without the machines. `WatchBatches` needs half the bandwidth or less.

### The storm, against the baseline

8,000 writes/s, 105 streams, one link per member, alternating runs. Delivery p99 in ms:

| Link | revstore | baseline |
|---|---|---|
| 50 MB/s, 30 µs per packet, stalled a third of the time for 5 ms on average | 74, 86, 72 | 90, 98, 86 |
| 20 MB/s, which is too little | 2,490 | 2,417 |

Both send the same bytes, within 1%. On the first link revstore sends 11 to 15% more packets, and 7,200 to 11,600 instead of 5,800 to 6,800 for 129 MB of a stream on everything.
That does not lower the capacity: TCP merges the writes once a backlog forms, and on the second link the packet counts are within 1%. The baseline's
advantage on the machines did not reproduce.

### Broadcast, against etcd

100 writes/s to 500 streams need about 110 MB/s. Five members shared 8 cores and one link, in alternating runs of 8 s. Delivery p99 in ms:

| Link, MB/s | Queue, ms | revstore | etcd |
|--:|--:|---|---|
| 170 | 300 | 37, 36, 37 | 37, 36, 40 |
| 170 | 10 | 98, 90, 78 | 139, 102, 104 |
| 125 | 300 | 88, 117, 111 | 119, 84, 107 |
| 100 | 300 | 2,884, 2,359, 2,556 | 2,884, 2,359, 2,294 |

In the first row, revstore sends 2,271 bytes per event and etcd 2,273, both in 0.93 packets. The guess that revstore's faster fan-out overflows a short queue
had no support either: it lost 36,000 to 44,000 packets in the second row and etcd 35,000 to 40,000, with no worse a p99. The link's rate alone spans the range seen on the machines, for
both servers. etcd ran last there, so a faster tunnel at that time is the likely explanation. Nothing was changed.

## The pipeline again, with proxies

With deltas on the wire, 40,000 writes/s still had a median delivery of 27 ms, while members were half idle. The leader appended
200 entries a second with two uncommitted, so a commit took 10 ms: a round trip of 5 ms, a sync of 1.3 ms, and 60 KB to each
follower. A write waited about 3 ms for its entry. A throwaway build switched the rule every 3 s within one verified run with 100 proxies and
200,000 objects. Medians of 6 to 8 seconds, delivery p50 / p99 in ms:

| Next entry | 8,000/s | 40,000/s |
|---|---|---|
| With fewer than two uncommitted | 12.0 / 22.5 | 23.6 / 50.2 |
| With fewer than four | 11.5 / 21.8 | 23.3 / 52.2 |
| 2.5 ms after the last | 11.3 / 22.3 | 18.9 / 41.0 |
| 1 ms after the last | 10.9 / 21.2 | 18.9 / 47.1 |

A larger count gains nothing, probably because the extra entries leave together after each commit. A delay spreads them. So the
earlier verdict held only at 8,000/s. The rule is now two uncommitted entries or 2 ms, which leaves one host, where a commit is faster, as it was.

## Fewer packets to the proxies

With 300 proxies a member sends many small packets, and each passes through the machine's tunnel process. The guess was that merging
them would shorten the tunnel's queue, and with it the round trips between members. A throwaway build delayed each stream's sends, and switched the delay
every 3 s within one verified run with 300 client machines and 200,000 objects. Delivery p50 / p99 in ms:

| Delay between sends | 24,000/s | 40,000/s |
|---|---|---|
| The default pacing | 13.6 / 39.4 | 24.8 / 46.6 |
| 5 ms | 14.2 / 38.9 | 25.6 / 52.7 |
| 10 ms | 19.2 / 43.5 | 26.6 / 48.1 |
| 15 ms | 19.7 / 42.5 | 26.9 / 46.1 |

No delay lowers the p99 beyond the noise, and each raises the median. Nothing was changed.
