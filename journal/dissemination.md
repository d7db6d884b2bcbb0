# Sending a record once from each link

## Problem

The leader sent each record to every follower but its proposer: 3.2 copies of 100 MB/s for the large control plane, beside its share of the events. [The machines](large-cluster-at-the-limit.md) send about 400 MB/s, and one
TCP stream 113. So the leader's link allowed 21,700 writes/s, while the followers' links were half idle, and each of its four streams ran at three quarters of what a stream can carry.

## Options

| Design | The busiest link, in copies | Added to a write | Verdict |
|---|--:|---|---|
| The leader sends everything | 3.2 | | The earlier code |
| A chain or a tree of followers | 1 or 2 | One or two hops, and a slow follower delays those behind it | Not built |
| Erasure-coded entries | 1.3 | A second exchange before anyone can apply, and a commit needs more than a majority | Not built |
| The log holds only references, and records are stored apart | 0.8 | A second durable structure, with its own recovery, snapshots and rollback detection | Not built |
| The leader omits only what a follower has acknowledged having | 0.8 | A round trip, since the acknowledgement arrives after the entry has left | Not built |
| **The proposer also sends to the followers, and the leader omits what it says it has sent** | **0.8** | Nothing, unless a record is late | Kept |

The kept design changes only how an append travels. A follower rebuilds the entry before Raft sees it, checks its hash, and logs the same bytes as before. To Raft, an incomplete append is one that the network delays or loses.
So nothing durable changes, and every failure ends in a repetition in full.

## What makes it hold under load

- **A late record costs 5 ms and a round trip.** The follower then asks the leader for only that proposer's records. Dropping the append instead would resend up to 8 MiB through the one stream that has no room. In two runs the
  followers requested 0.4 and 0.5% of the omitted bytes, and in runs with members at 40% of steal time 1 to 2.5%.
- **Followers subscribe, and only while they are current.** A paused or lagging one gets no second copy, an idle cluster sends no message, and no leader has to track who wants what. A follower stops renewing at a proposer whose
  records were late eight times in a row.
- **A forward below 16 KiB is not shared,** so the storm sends the messages that it sent before. Neither is a repeated one: the first version multiplied each retransmission by four, which a test's byte count showed.
- **A member that proposes most of the log shares with half of the followers.** With one client endpoint, sharing with all would move four copies to that member's link; now it and the leader send two each.
- **Entries stay partial for 2 s or 128 MiB,** not only while they are the newest. Otherwise each pause of 80 ms, which fills the window of a follower, would put it back on the leader's stream.

## Measured

Five members and six clients on separate machines, alternating verified runs. `storm-encrypted` with 12 streams has the same 100 MB/s of log at 48,000 writes/s, and few events. Write p50 / p99 in ms:

| Writes/s | `79402829` | With dissemination |
|--:|---|---|
| 24,000 | 14 / 121, 13 / 72, 13 / 59 | 12 / 41, 24 / 225 |
| 36,000 | 17 / 119, 17 / 107, 18 / 217 | 16 / 63, 26 / 352 |
| 48,000 | 21 / 148, 22 / 184, 22 / 188 | 20 / 74, 38 / 188 with 5% refused |
| The leader sends at 48,000/s, MB/s; the followers | 423–434; 120–125 | 232, 195; 158–175 |
| The leader's steal time, % | 6, 3, 3 | 2, 26 |

The second run elected a leader with 26% of steal time. The third was lost to our script, and its repeat to a starved client.

`large-cluster` through proxies at 29,000 writes/s for 20 s, at `a88923d3` with and without sharing. In each run, up to two members and several clients had 30 to 48% of steal time, which decided every p99:

| | Without | With |
|---|---|---|
| Write p50, ms | 1,770, 320, 32 | 72, 40, 40 |
| Write p99, ms | 7,471, 5,636, 1,147 | 1,671, 2,490, 2,949 |
| Refused | 390, 0, 0 | None |
| The busiest member sends, MB/s | 360, 395, 488 | 341, 346, 292 |

Without sharing, the rate holds only if the leader's machine can send 490 MB/s, as in the third run. The busiest member with sharing also had the proxies that slow members had lost, and sent whole entries to those members.
On quieter machines all five sent 198 to 245 MB/s.

A follower copies a shared record once more than before, and members used 2.5 to 3.1 cores instead of 2.3 to 3.0.

## Tried without a gain

A minimum retransmission timeout of 10 ms instead of 200 on all machines, because single echoes take 210 to 260 ms. The members had 0 to 5 timeouts in 20 s without it: busy connections recover through selective acknowledgements.
