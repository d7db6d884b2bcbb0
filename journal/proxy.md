# The delta stream and the proxy

## Problem

On one host the store held 40,000 writes/s. With five 8-core members and 300 client machines it held 8,000: at 12,000 the write
p99 was 39 ms and the delivery p99 2.6 s, while a member used a fifth of its cores. A write is about 300 bytes in the log and
27 KB to its ten watchers. Learners on the clients' own machines, which receive only the log, held 32,000/s. So the bytes were the cause.

## Where the previous version lives

A delta is useless without its base, so something near the client must hold every watched value.

| Option | Bytes per event of the storm | Objection |
|---|--:|---|
| Plain etcd responses | 2,776 | The problem |
| Compressed blocks, no base | 576 to 988 | Three to five times, and only for the Go client |
| A cache of the values seen since the stream began | At best half of plain | Half of the writes go to uniformly chosen keys, which such a cache meets for the first time. Not built |
| A learner beside each client | The whole log, whatever it watches | Each is a member, takes its log from the leader and stores everything |
| **A proxy that loads the watched ranges** | **148** | Chosen. It costs a warm-up, and a process per client |

## One stream, one hub

The first sketch gave each range its own subscription, store and hub, and passed a new watch straight through until its range was
loaded. Two things made that hard. A watcher had to be handed from the upstream stream to the local hub without a gap or a repeat.
And a progress response covers all watchers of a client's stream, whose ranges would be at different revisions: the lowest can be
below an event that was already delivered, and clientv3 then receives that event again after a reconnect.

So the proxy has one subscription with one cursor for all ranges, and one hub. Whether a range is held changes only the encoding of
its events. A copy can appear or vanish at any time, and no watcher notices. The hub reads past events through the storage
interface, behind which are the local copy or `ReadEvents` upstream. `watch`, `mvcc`'s range reads and the handlers of `api` run unchanged.

The price is a round trip for each watch creation, until the server has confirmed the new selection, and that one slow range delays the others.

Each range has its own engine, because an engine's log is in revision order and a range that is loaded later has older revisions.
One engine for the hull of all ranges would make a controller of two distant resources hold everything between them.

## Loading in key order

A list arrives in key order, and the engine appends in revision order.

| Option | Cost |
|---|---|
| Sort in the proxy | A spool of the raw values, 4 GB for everything |
| List in bands of revisions | One scan of the member's index for each band |
| **Let the engine take its base state in any order** | Ten lines. The log is searched only for revisions above the base, for which it is still ordered |

## The checksum of a stored delta

A current event carries a checksum of its result. A stored record has only a checksum of its own bytes, and computing the other
means rebuilding the value, which is what catch-up should avoid. Storing it would change the file format and add 4 bytes to each
record. Instead the subscriber checks that the event continues its version and creation revision, both sides' records are
checksummed, and the key's next current event checks the value.

## Failure detection

gRPC's keepalive cannot be shorter than 10 s. A timeout on heartbeats would misfire during a warm-up: with 300 proxies on one
200 MB/s link, a heartbeat waits 1.5 s behind a flow control window of list data. So the timeout is on bytes: a connection that
receives nothing for a second is closed. Streams continue 0.97 to 0.99 s after their member is paused.

Writes that were sent in that second fail with an unknown outcome. Repeating them needs deduplication in the state machine, which
[was rejected](proposals.md) for its eviction problem. A graceful stop loses none: the member answers what it has started, and
ends the stream with a status that means that the rest was not executed.

## The first run on machines, and the next bottleneck

Five 8-core members, 100 client machines with a proxy each, 2 million objects, one verified run of 10 s steps:

| Writes/s | MB/s from members | Write p99, ms | Delivery p99, ms | Cores of a proxy for everything |
|--:|--:|--:|--:|--:|
| 8,000 | 12 | 25 | 25 | 0.7 |
| 24,000 | 35 | 42 | 41 | 1.1 |
| 40,000 | 58 | 50 | 74 | 1.3 |
| 60,000 | 77 | 88 | 2,608 | 1.6 |

The network was no longer the limit. The five proxies for everything were, and they took 110 s to load. Both were serial: 42% of the
profile loaded the previous value, and a load encoded each value on the goroutine that also inflated the list. The member's
parallel prefetch now does both. One member and a proxy on 4 cores of a busy host, 200,000 objects, two alternating runs:

| | Load, s | Median delivery at 60,000/s offered, ms |
|---|---|---|
| Serial | 7.4, 7.6 | 1,114, 1,278 |
| Prefetched, and the next chunk received meanwhile | 2.7, 2.8 | 18, 22 |

## Members that forward

A member that is catching up uses the proxy's link to pass calls on. It has no client certificate, so it dials peer URLs. Serving
plain gRPC there was the first attempt; revctl's test for a mistyped port then failed, because the peer port had become a working
client port. The connection now starts with a prefix of its own. One member's restart failed 21 of 1,044 `RangeStream` calls before, and none of 999 after.

## Returning to a preferred member

A proxy first stayed on a member until that failed. In the run with 10 million objects, three members lagged during the bulk load,
and all 100 proxies moved to the other two. Minutes later those two used 3.3 and 3.6 cores, and one had refused 1.7 million writes, while
the three others used 1.1 to 1.6 cores and served almost nobody. A rolling restart would do the same.

| Option | Objection |
|---|---|
| Members report their load, and proxies choose the least loaded | All proxies see the same report and move together, unless a second mechanism damps that |
| Choose again at random every few minutes | Healthy proxies move for ever, and each move restarts a stream |
| **Each proxy draws one preferred endpoint, and returns to it** | Chosen. The spread is only as even as a random draw, and ignores what a proxy watches |

The preferred endpoint must keep a session open for 10 to 20 s first, so a member in a crash loop attracts nobody. The old connection stays
open until its last call ends; with the 2 s drain of a failover, a slow write failed in the test. A proxy never returns to an endpoint
with more hops, because two proxies that list each other would form a cycle.

## Timeouts and limits

| Request or event | Behaviour |
|---|---|
| Linearizable read within a copied range | From the copy, after a barrier that a majority has confirmed. It is forwarded while the copy or an upstream proxy is catching up; a read that already waits checks that every 250 ms |
| Write to one key | Batched with others, with at most 1,024 in flight. A compare-and-swap on a copied key is sent as a delta. It is withdrawn when its caller leaves, and gets `too many requests` if it is still unsent after 7 s |
| Lease renewal | In batches for all clients. One that fails or has no answer after 250 ms is also sent to the other endpoints in turn. Only the first proxy of a chain repeats it. A proxy that [reaches no leader](../docs/formats/consensus.md#time) ends the stream with Unavailable, and resets new ones |
| The member stops gracefully, or refuses writes | The proxy continues on another. As for a direct client, a write in flight fails with an unknown outcome if it is incomplete 2 s after the stop. If the proxy has no other endpoint, a member with a full disk forwards its writes |
| The member dies, is silent for a second, or has no leader or confirms no barrier for 2 s while another endpoint does | Watches and reads continue on another. Writes in flight fail with an [unknown outcome](../docs/guarantees.md#what-an-error-means-for-a-write). A write that begins after 25 ms of silence waits for an answer to a probe, so it can move too |
| The member is [slow](../docs/slow-members.md) | Nothing. The proxy moves to an endpoint that is not, and calls in progress end on the slow one |
| The member refuses the delta stream ten times in a row | The proxy connects again, to another endpoint first |
| The proxy's preferred member, chosen at random at its start, has been back for 10 to 20 s | Nothing. The proxy returns to it, so proxies stay spread over the members. Calls in progress end on the other member. It does not return to an upstream proxy that has a backlog |
| The proxy's disk is full or damaged, or a delta does not match | Nothing. It drops the copies and loads them again, at most 30 s after space has returned |

If a wider copy does not fit beside those that it replaces, they are dropped first. Beside thousands of watched ranges, a
copy can start later, by 1 s for each 10,000.
