# The large control plane across machines

## Question

On one host, five members share a disk that appends 300 MB/s, and `large-cluster` needs 535, so that host
[holds the load for only 7 s](large-values.md#the-disk-is-the-limit). Its processors also carry the generator, and its links are free.
One host therefore cannot answer these:

1. With a disk for each member, does `large-cluster` hold for 5 minutes with expiry running, and across a kill of the leader (T26)?
2. Is the leader's link then the limit, so that proposers should disseminate their payloads?
3. What is the capacity of `heartbeats` (T29), and of the storm through proxies (T30), when members have 8 cores each?

The smallest cluster for that has five members and six client machines, one for each API server.

## The machines

Eleven virtual machines of 8 cores, with mutual TLS, at `20c9ca6`. The least round trip was 2 ms, and a disk appended 380 MB/s.

| TCP, without revstore | MB/s |
|---|--:|
| One stream | 216 |
| Four streams from one machine | 162–202 each, 759 in all |
| Seven streams from each of the five members at once | 54–126 each, 502–759 a machine |

At the full rate, an API server's Pod watch with `prev_kv` is one stream of 170 MB/s, and the leader sends 400 to its followers.
70% of a loaded stream's 100 MB/s is 12,000 writes/s, so the long run has that rate.

**Steal time decided every p99.** In the first attempt, members had up to 55% of it. We replaced five machines, after which all
showed under 5% in a loop that only computes. We took that for a quiet cluster, wrongly: under network load the clients' median was
again 12 to 35% while they were 13 to 30% busy, and members had 1 to 52%. The generator alone was 4 to 8 ms late at p99.
So these runs show throughput, correctness and resource use, and no limit of revstore's latency. Each is a single run.

## Results

`large-cluster` through clientv3, 200,000 objects, steps of 8 s. Delivery p50 / p99 in ms:

| Writes/s | etcd 3.7.4 | `c534272` | `20c9ca6` |
|--:|--:|--:|--:|
| 3,000 | 23 / 121 | 12 / 38 | 17 / 50 |
| 6,000 | 60 / 1,507 | 14 / 63 | 25 / 76 |
| 12,000 | 2,949 / 8,651; 56% refused or failed | 26 / 1,737; 4% | 50 / 2,163; none |
| Clients' median steal time | 22–28% | 13–24% | 33–35% |

2 million objects, 12,000 writes/s for 5 minutes, a window of 90 s, a list of all Pods each minute. The leader was killed in
the fourth minute, and started again 10 s later. All 17.8 million events and 5 lists were verified.

| Minute | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Delivery p50, ms | 24 | 40 | 50 | 31 | 25 |
| Delivery p99, ms | 950 | 819 | 1,704 | 193 | 287 |
| Refused or failed, % | 0 | 0.05 | 2.1 | 2.1 | 1.8 |
| Longest time without an acknowledged write, ms | 12 | 41 | 35 | 161 | 26 |

From the third minute, each member's disk stayed between 12.0 and 13.0 GB, and its anonymous memory between 0.9 and 1.2 GB. The killed
member served again 13 s after its start. Single Lease writes took up to 8 s, so T26 is missed in every part that is a time.

| Steps of 8 to 10 s, with rising rates | Highest rate without a refusal | Most completed writes/s |
|---|--:|--:|
| `large-cluster`, direct | 12,000 | 21,800 |
| The same through a proxy on each client machine, 500,000 objects | 12,000 | 22,400 |
| `heartbeats`, 12 API servers | 100,000, with watchers 3 s behind | 129,500 |

Proxies halved the bytes from the members, from 9,200 to 4,200–4,600 an event, because they supply `prev_kv`. They gained no latency:
each took 1 to 2 cores, and one stream then carries all resources. In `heartbeats` a follower used up to 4.6 cores, about 30 µs a write,
on processors that are slower than those of our one host. The storm through proxies was not run, since it needs a p99.

## What follows

- **The leader's link is not the first limit,** so dissemination by proposers was not built. Refusals began at 16,000 writes/s, where the log
  needs 220 of the leader's 500 to 750 MB/s, and on one member with 35 to 40% of steal time.
- **A follower that is 3 s behind needs a snapshot after a change of leader.** A leader keeps 4 GiB of log for it, but the others only
  128 MiB. That happened after three changes, and took 9 to 23 s, while the member forwarded its clients' calls. We left it: the disk
  reserve would grow by the larger log, and such a follower applies more slowly than the cluster writes, so the log would not bring it back.
- **Noisy members test the judgment of slow members.** The long run had two takeovers, one of them back to a former leader, and one in the preload.
