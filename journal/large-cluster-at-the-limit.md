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
