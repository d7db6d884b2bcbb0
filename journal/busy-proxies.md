# Proxies under the large encrypted load

## Problem

At 29,000 encrypted writes/s, each of six proxies needs 100 MB/s of events. On separate machines one TCP stream carried 45 to 110 MB/s, so a proxy fell behind from about 22,000 writes/s,
and its writes waited in the same socket. A machine sent 200 to 350 MB/s in all. With payloads passed on by their proposers, a member sends 168 MB/s for each of its proxies, and
six proxies on five members leave at least one with two. The limit is 1,000 MB/s in all, or 200 for each member.

Figures on one host come from a machine with a load average of 30 to 60, unless they say "quiet". There a TCP relay limited each connection and added 3 ms.

## More connections, one order

The proxy keeps [one subscription and one revision](proxy.md#one-stream-one-hub). All options only change the path of the bytes.

| Option | Objection |
|---|---|
| A subscription for each resource | Pods are 85% of the bytes. Progress and barriers would need the minimum of several cursors. Not built |
| A subscription for each residue of the revision, merged in the proxy | Each must report every revision, and a selection takes effect at a different one in each. Not built |
| Bytes striped below TLS | A new protocol on the client port, which hides congestion from the server. Not built |
| **Stripes: the subscription names the further streams that have its events** | Chosen. Order, synchronization and barriers stay on the first stream, whose connection is then free for writes |

A response is cut into parts of 48 KiB, which is about one write to a socket. Stripes start at 16 MB/s, so a storm's 300 proxies have none.
That threshold has a gap: a connection that carries less never becomes busy. With 15 MB/s for each connection and 19 needed, events were 13 s late. With 22, the same load caught up in a second, also after its member was killed.

## More members

Busy proxies keep a session with every endpoint, whose heartbeats carry the number of busy subscriptions. The earlier [objection](proxy.md#returning-to-a-preferred-member) was that all would move together.
We guessed that a random delay of up to a second, and a move only for a strict gain, would suffice for a handful. On separate machines they moved over 25 times in 30 s, often two within 30 ms to the same member:
the count arrived up to half a second late, and dipped whenever a subscription was replaced. Now a member counts a subscription on arrival and reports that at once, the gain must last for 1 to 3 s, and
a member that was slow attracts nobody for 10 s. Proxies that are not busy still never move.

That leaves 336 MB/s on the member with two. Its proxies therefore get references in place of large values.

| Source of the values | Objection |
|---|---|
| Each member pushes a fixed share | No added round trip, but a share must be reassigned when its member stalls, and every stall delays every proxy. Not built |
| All proxies read from all members | One mechanism less, but four proxies of six would pay a round trip for nothing. Not built |
| **Only proxies that share a member read from all, and repeat a late read on the next** | Chosen. A member that pushes to a proxy of its own has half as many turns |

The reads are serializable transactions of point reads at a revision, so members needed no new method. One that has not applied the revision fails at once, which happened to 0.4 to 1.6% of its calls.
By arithmetic each member then sends 201 to 203 MB/s. On separate machines at `350d99ce` they sent 200 to 245, and the full rate held with a delivery p50 of 22 ms, apart from lists.

## Lists

Each list of all Pods collapsed that cluster for 30 to 57 s. The proxy forwarded its pages of 90 MB although it had a copy. A response that ends before the member's revision counted as possibly within a restore,
and at 100 MB/s many do. Now the member says from which revision on there has been no restore, and a read of 256 keys or more waits for a backlog instead of adding to it.
Three members, two proxies, 22,000 writes/s and a list every 3 s, on a separate host, with only the proxies exchanged:

| | MB/s from members | Delivery p99, ms | Steal time, % |
|---|---|---|---|
| Before | 311, 298, 249 | 442, 104, 82 | 16, 19, 1 |
| After | 202, 155, 155 | 2,163, 20, 20 | 36, 7, 4 |

The first move off a slow member also took away its link, which overloaded the other four. A slow member now keeps its turns for values.

## A silent member

A busy proxy moves after 95 ms of silence if another member answers a probe. It moved 134 and 141 ms after a pause began, instead of a second. Its writes in flight still wait for that second and then have an unknown outcome: 92 and 62 in those runs.

Writes that were still queued in the proxy move with it. They used to wait for the results of the member that it had left.

| Option for the sent writes | Objection |
|---|---|
| Fail them after 200 ms | Every stall of 0.2 to 1 s, which steal time causes, would turn slow writes into errors |
| Repeat a compare-and-swap on the new member | It is safe, but if the first copy was applied, the failed comparison does not tell whose write won |
| Give each an id that every member remembers with its revision | Exact, also for a killed member. It needs a new field in the log and a cluster version. Open |

## Warm-up

After 64 MiB, a scan of the keys divides the range into parts of 3 MB, which four connections to different endpoints read and inflate. The keys add 4% to the bytes.
400,000 objects of 2 KB, one member, 100 MB/s for each connection, alternately:

| Values | One connection, s | Four, s |
|---|---|---|
| Encrypted | 12.8, 10.8, 13.8 | 6.7, 6.7, 6.9 |
| Plain | 16.6, 10.8, 14.6 | 5.1, 4.7, 7.6 |

The relay hides congestion, so nothing was compressed in these runs. The gain in inflating was not measured.

## Writes of one proxy

A profile at 15,000 writes/s is flat, and has no serial step above a tenth. But at most 1,024 writes were in flight, which is 29,000/s at the 35 ms that [the limit of 25,000](where-the-time-goes-across-machines.md) was measured with.
With a round trip of 50 ms, a proxy completed 16,900, 17,800 and 17,700 of 35,000 writes/s.

| Bound | Result |
|---|---|
| The results of the last 100 ms | No gain: at a latency near 100 ms, that is the old bound |
| The results of the last 250 ms (`dffc69b0`) | 33,200, 35,200 and 35,300/s. It also grows behind an overloaded member, which then refuses what the proxy would have queued: 23,015 writes of a storm, in a run with 30% of steal time |
| **The results of four times the least latency** | Chosen. With a round trip of 150 ms on the busy host, 10,100, 10,300 and 9,500 of 10,000/s, against 6,100, 5,700 and 5,600 |

## Open

- An event of the large load costs a proxy about 80 µs on the busy host, of which a quarter is serial. No run was limited by that, so it was left.
- A member that is slow because its apply lags fails most reads of values. In one run it sent 1 to 4 MB/s for 17 s, and the others 160 to 440. Waiting for it would add its lag to every event.
- A proxy is sent the values that it wrote itself, which are a tenth of what members send.
- [New watches](bugs/new-watch-waits-for-proxy-backlog.md) still wait for a backlog.
