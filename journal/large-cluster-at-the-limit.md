# The large control plane at the limit

## Questions

One host has one disk for five members, free links, and the generator on the members' processors. It cannot answer these:

1. Which resource ends `large-cluster` below 29,000 writes/s when each member has its own disk, link and 8 processors, and in which stage do the median and the slowest 1% wait (T26)?
2. Does a design that removes that limit win on the same machines, in alternating runs?
3. Does the result hold for 10 minutes, and through each failure of T39?

The smallest cluster for that has five members and six client machines, one for each API server. It is borrowed once for each question.

## The machines

Eleven AMD EPYC virtual machines of 8 cores on shared hosts, with mutual TLS. Their traffic passes through a tunnel process, which takes 0.3 to 0.8 of a core and drops packets when it is full. Each second, every machine
recorded its processor, link and disk counters, and timed an echo to each member on a connection of its own. The five members, without revstore:

| | Measured | Echo meanwhile: p50; p99, ms |
|---|--:|--:|
| Idle | | 2.7–4.8; 9–14 |
| One TCP stream | 113 MB/s | 12; 222 |
| Four streams to one machine | 224 MB/s | 17; 254 |
| One machine to the four others | 404 MB/s | 8; 20 |
| All to all, 80 MB/s each | | 2.9–6.4; 24–92 |
| All to all, as fast as possible | 203–354 MB/s each, 39–137 a stream | 18–27; 125–298 |
| `fdatasync` of 16 KB: p50; p99 | 0.13–0.36; 0.5–3.4 ms | |
| Synced overwrites of 256 KB; appends of 4 MB | 534–1,072; 245–357 MB/s | |
| Steal time during the link tests | 4–39% | |

At 29,000 writes/s the log is 100 MB/s. What that needs, and the rate that these machines allow:

| Resource | Need | Capacity, MB/s | Writes/s |
|---|---|--:|--:|
| The leader's link, with direct watchers | 320 for the followers, and 220 for its fifth of the events | 404 | 21,700 |
| The same with proxies | 320 and 120 | 404 | 26,600 |
| Each link, if all members share the log's copies; direct, and with proxies | 80 and 220; 80 and 120 | 284, the median | 27,500; 41,000 |
| One stream with the Pods and their `prev_kv` | 170 | 113 | 19,300 |
| One stream with all events for a proxy | 100 | 113 | 32,800 |
| A disk | 107 of appends, and 100 of overwrites | 317 and 668 | 59,000 |

## Where the time went at `79402829`

`large-cluster` directly, 200,000 objects, steps of 10 s, one verified run. p50 / p99 in ms; stages are the range over the three followers with under 15% of steal time.

| Writes/s | 3,000 | 6,000 | 12,000 | 18,000 |
|---|--:|--:|--:|--:|
| Write | 10.5 / 74 | 15 / 139 | 22 / 172 | 27 / 197 |
| Delivery | 10.8 / 84 | 15 / 168 | 24 / 4,719 | 29 / 8,913 |
| Limit: three echoes and a sync, at the median | 5.9 | 7.9 | 9.3 | 8.9 |
| Encoded and admitted | 0.0 / 0.2 | 0.0 / 0.6–2.4 | 0.0–0.2 / 3–4 | 0.7 / 3–4 |
| To the leader and back | 2.7–3.2 / 8–18 | 3.5–4.5 / 10–24 | 4.9–6.4 / 12–86 | 6.4–6.9 / 15–28 |
| Committed | 2.4–2.7 / 6–10 | 3.2–3.8 / 8–9 | 4.5–4.9 / 12–13 | 5.4–5.9 / 14–16 |
| The log's write and sync, within that | 0.3–0.6 / 1–13 | 0.3–0.9 / 1–9 | 0.4–1.2 / 1–7 | 0.6–0.9 / 2–4 |
| Queued and applied | 0.2–0.3 / 1–3 | 0.2–0.4 / 1–3 | 0.4–0.5 / 2–4 | 0.5–0.6 / 3–6 |
| Encoded for watchers, and written | 0.1 / 0.4–1.2 | 0.1–0.2 / 0.4–1.8 | 0.1–0.4 / 0.5–1.8 | 0.1–0.3 / 0.7–1.9 |
| Steal time of the members, % | 0–29 | 0–33 | 0–32 | 2–28 |
| Steal time of the slowest client, %; its echo | 52; 16 / 71 | 56; 19 / 98 | 57; 24 / 101 | 58; 22 / 90 |
| The leader: computing, kernel, disk wait, % of 8 cores | 11, 20, 1 | 15, 22, 1 | 18, 26, 2 | 24, 29, 2 |
| The leader sends, MB/s; the followers | 62; 26–51 | 119; 50–99 | 233; 77–192 | 343; 92–256 |
| Disks: MB/s; % busy | 27; 9–26 | 48; 9–31 | 91; 13–32 | 133; 14–33 |

A write spends nine tenths of its time on links, and members are half idle. The last machine was the slowest in every step: the Pod stream of the client with 57% of steal time carried only 67 to 79 MB/s, and fell seconds behind.
Two more clients fell behind at 18,000/s. Through proxies, 24,000/s left five of six clients current and 29,000/s none, with refusals; that run did not end in time, and has no result.

So the order of work was: [the leader's link](dissemination.md), a proxy's one connection, and the one connection through which a member catches up. The disks and the processors have a factor of two to spare.

## After dissemination and busy proxies, at `350d99ce`

Through proxies, 100,000 objects, steps of 10 s, one verified run on quiet members. p50 / p99 in ms; stages are the range over the followers.

| Writes/s | 18,000 | 29,000 |
|---|--:|--:|
| Write; delivery | 13 / 217; 18 / 2,228 | 20 / 113; 26 / 250 |
| Admitted | 0.2–0.7 / 2–15 | 0.7–0.8 / 3 |
| To the leader and back | 3.5–6.4 / 12–55 | 4.1–6.4 / 13–33 |
| Committed | 3.2–3.5 / 9–15 | 4.5 / 12–13 |
| Queued and applied | 0.4–0.6 / 3–24 | 0.5–2.0 / 6–31 |
| Steal time of the slowest client, % | 44 | 37 |
| Members at 29,000/s: computing, kernel, disk wait, steal time, % | | 19–35, 25–33, 2, 0–12 |
| They send, MB/s; their disks write | | 198–245; 215, at 19–29% busy |

The full rate held for the first time. The delivery p99 at 18,000/s is the proxies' change to several connections, in the first 9 s. Longer runs then broke it three times:

| Commit | Trigger | Collapse | Fix |
|---|---|---|---|
| `350d99ce` | A list of all Pods | 30 to 57 s with a p99 of 1 to 11 s, refusals and changes of leader | The proxy [serves it](busy-proxies.md), and a page [no longer stops its member](bugs/large-page-stops-the-world.md). A list of twice the size then took 7 to 18 s |
| `fe894419` | A member returns empty | It received up to 580 MB/s, links lost packets, and 175,000 writes were refused | [A limit by queueing delay](catch-up-at-peak.md). At `04f6b912`, with half the objects, it served after 67 s, with no refusal and a p99 of 190 to 320 ms |
| `fe894419` | A member is slow for seconds | Proxies moved together, ten times in 2 s | [Hold times](busy-proxies.md) |

## The final runs, at `60a17f54`

Three groups of eleven machines, as they came, each ran 29,000 writes/s through proxies for 17 minutes: 2 million objects, a window of 60 s, a list of all Pods each minute, and from the eleventh minute the faults of T39.
Runs 1 and 2 verified 148 and 139 million events. Run 3 has no result: in its fifteenth minute one proxy stayed behind until the window overtook it, and its watch ended as compacted. We did not find out why it fell behind.

| The first 10 minutes (T26) | Run 1 | Run 2 |
|---|--:|--:|
| Delivery p50 of each minute, ms; its limit | 35–58; 12 | 27–48; 13 |
| Delivery p99 of each minute, ms; its limit | 852–22,544; 49 | 152–17,302; 65 |
| Delivery p99 of the median second, ms | 4,023 | 113 |
| Write p99 of each minute, ms | 201–3,277 | 111–5,374 |
| Refused, of 17.4 million | 15,863 | 23,177 |
| Seconds in which a machine had over 40% of steal time; the refusals in them | 292; all | 390; all |
| The most steal time over the 10 minutes, % | 30, on the client that lists | 40, on a member |
| Anonymous memory of a member over the whole run, MB | 1,699–2,031 | 1,518–2,206 |

The limit is the sum of a client's echo, a follower's, the second fastest of four, and a sync, drawn at random from the echoes of the same minutes. In the tenth minute of run 2, the four members that served spent these p50 / p99 in ms:
0.8 / 3–4 until admitted, 5 / 20–111 to the leader and back, 5 / 14–18 until committed, and 1 / 21–29 queued and applied. The fifth had 37 to 51% of steal time, and served almost nothing, so the busiest sent 373 MB/s.

| Fault (T39) | Slowest Lease write in those 20 s, ms | Refused | Unknown outcomes | The member serves after, s |
|---|--:|--:|--:|--:|
| A follower pauses for 1 s | 1,233; 283 | 0; 0 | 340; 0 | At once; 16 |
| The leader is killed, and starts 10 s later | 360; 295 | 0; 0 | 182; 177 | 43; 37; 25 in run 3 |
| A follower pauses for 60 s; the maximum until 80 s after it | 2,654; 1,289 | 25,323; 0 | 0; 396 | Not measured |
| A member returns empty to 14 GB; until the end | 3,911; 11,649 | 2,170; 1.6 million | 794; 1,028 | 136; 140; 85 in run 3 |

Writes stalled for 166 and 149 ms at the leader's kill. In run 2, the empty member returned while another had 57% of steal time: three links then carried the load of five and the snapshot, and a third of the writes was refused until it had
returned. The unknown outcomes are writes that a proxy had already sent to the failed member.

Without proxies, through clientv3, etcd 3.7.4 had a delivery p99 of 28 to 45 ms at 3,000 writes/s and 188 to 786 at 6,000, on the same three groups. At 12,000 it failed 61,000 to 71,000 calls in 10 s. [Ours](flow-control.md#across-machines) failed none at 18,000.

## What stands in the way

**T26's rate is met, and its tail and refusals are not. T39 is missed.**

- **Steal time, on links without slack.** Every refusal of the first 10 minutes fell into a second in which a machine had over 40%. A member's share is 200 MB/s of the 284 that it gets when all send. So the loss of one member
  puts the others at their limit, and the loss of two beyond it. In the 46 seconds of run 2 with under 20%, the median second had a p99 of 86 ms, or 1.3 times the limit.
- **A starved client.** A proxy takes 2.5 to 3 cores. Run 1's p99 is one client with 30% of steal time, whose backlog outlasted the steal time by minutes.
- **One TCP stream, without proxies.** An API server's Pod watch ends at about 19,000 writes/s here, whatever the server does.
- **Writes on a failed member.** A proxy cannot repeat them elsewhere, because the log has no id that is independent of the member.
- **A restart needs a snapshot,** since 10 s are 1 GB of log and members keep 128 MiB for one that is down.

Not tried: sending a proxy no value that it has written itself, which would save a sixth of the events' bytes, and moving leadership by steal time below the threshold of a slow member.
