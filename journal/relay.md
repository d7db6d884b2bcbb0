# One relay

## Problem

Proxies, forwarding members and migrations each had their own retries, timeouts and read ordering, and caused 114 of the 251 bugs outside
rewinds. Renewals were the worst part: two shared streams in each proxy, whose health was inferred from heartbeats, echoes and forwarded
heartbeats. Each proxy of a chain [multiplied the attempts](bugs/proxy-chain-multiplies-failed-renewals.md), and an earlier fix was dropped
because it lost leases for a cause that nobody could trace. The simulation omits this code.

## The test came first

`test/leases` runs three or five real replicas, eight proxies in chains of up to three, and 17 clientv3 clients under `testing/synctest`.
A seed takes 0.5 s. It fixes the scenario, not the interleaving or the choice of endpoints. It needs one processor: with more, the workers of a
proxy wait for a mutex, and virtual time stops. Leases of 2 and 3 s are included because they make small delays countable.

## Renewals

A batch is one half-closed call with a deadline. The server that has the client's stream repeats it on the next route after 250 ms. Every
later relay passes one copy to a route that has no late call, so the repetitions of the first server also steer the inner ones.

The review proposed to hedge at every hop and to judge a server only by the answer. Both were changed by calculation, and not built.
Hedging at every hop sends a copy on each path, 45 for two layers of three proxies and five members. And an unanswered renewal does not tell
slow commits, where the client must wait, from a cut link, where it must move; several tests require both. So the barrier probe stays, but there
is one for members and proxies: a marked batch, on the routes of the renewals.

Lost leases in 456 seeds, about 7,000 leases of each TTL. None of 10 s was lost.

| Design | 2 s | 3 s | 5 s |
|---|--:|--:|--:|
| Shared streams | 298 | 42 | 0 |
| Batches; a probe is overdue after 250 ms or two round trips | 245 | 17 | 4 |
| After 500 ms or two round trips | 264 | 29 | 2 |
| **After 250 ms or four round trips** | 239 | 13 | 1 |
| Shared streams, on 456 seeds that no choice had seen | 302 | 40 | 0 |
| The chosen design, on those | 260 | 26 | 2 |
| Shared streams, on those, with the leader as the victim of half of the faults | 299 | 40 | 0 |
| The final code, likewise | 286 | 34 | 3 |

The gain is largest for a proxy that cannot send (22 to 36 losses against none), which the echo detected only after 2 s. The cost is on a proxy's link
whose delay keeps rising, where the leases of 5 s were lost, or that stalls for a second: the probe is overdue although the answer is on its way, and the redirect costs the client 500 ms and that answer.

A renewal can wait up to 6 ms for its batch. Through one proxy on a busy host, in three alternating runs, back-to-back renewals took a median of
1.4 to 1.6 ms instead of 0.4 to 0.6, 200 streams made 20,000 to 22,000 a second instead of 35,000 to 43,000, and a burst of 50,000 took 0.55 to
0.58 s instead of 0.62 to 0.67.

### Two faults at once

A variant of the test injected a second fault within 3 s, on five members. It found that members refused every stream for up to 30 s after an
election on slow links: each reset the others' probes, and none repeated its own barrier. A relay's call is now never reset, and the barrier is
repeated. Afterwards, in 160 seeds whose first fault slows all disks or all links between members:

| Design | 2 s | 3 s | 5 s | 10 s |
|---|--:|--:|--:|--:|
| Shared streams | 909 | 316 | 125 | 12 |
| **Batches** | 877 | 345 | 154 | 1 |
| A fast probe does not lower the round trip | 822 | 303 | 163 | 1 |
| A new leader restarts the probe's timeout | 838 | 331 | 133 | 8 |

One slow election loses up to 17 leases of a TTL at once, so these differences are probably noise, and neither variant was kept. The variant is
not in CI, because no design keeps every lease of 10 s in it.

### Earlier proxies

Heartbeats are no longer forwarded, which [lost leases during an upgrade](bugs/mixed-relays-lose-leases.md). A server now answers those of a
proxy of c534272 from its own probe.

## Deadlines

A client's own gRPC deadline always reached every hop. The servers' 7 s did not: each proxy started them again for its call slot, its
barrier and a batched write, and the member once more. Through three proxies, with all disks stalled, in virtual time:

| The first proxy waits for | Before | Now |
|---|--:|--:|
| A session, for 1.5 s (grant, batched write, unary write) | 8.6 s | 7 s |
| One of its 512 call slots | 10.0 s | 7 s |

A batch of renewals has a gRPC deadline: 7 s, or four round trips. That cannot serve the other calls, because it also ends a large response on a
slow link. So package `deadline` passes on the time that has elapsed, and each server subtracts it from its waits for a slot, a barrier and
a commit. The gateway's repetitions and the wait for a cutover count too. It replaces the timer that guessed from the first hop whether a moved
read was late for lack of a quorum. The value is omitted below 100 ms, so the usual write stays on the path without a goroutine.

The first version gave every wait at least 1 s. A read that moved at 6.6 s then failed at 7.6 s, which the existing tests refused. Now only a wait that
*starts* after the deadline gets 2 s, so that a list which was queued behind slow responses can still succeed.
A wait in a queue ends 2 s before the deadline. Otherwise every call that leaves a saturated queue would time out, with an unknown outcome.

Outside the deadline: the time on a link, a wait for memory while its queue progresses, up to 2 s for a first session, the rest of a `RangeStream` (its
keys restart the deadline, as does [a response](bugs/repeated-list-has-no-time-for-barrier.md) to a read that is repeated), locks and archive reads, which block by design, and etcd and servers of c534272, which apply their own 7 s.

## Read ordering

`reads.RunInOrder` replaces four implementations. The high-water mark belongs to the process and takes the revision of each closed store, so a
reopened member needs a quorum only for a stale answer. That had been [rejected](bugs/serializable-reads-go-backwards-after-repair.md) for a
diverged store, but a mark that is too high only makes reads linearizable, and the next forwarded one lowers it. A `RangeStream` to etcd is
still linearizable from the start, because its revision follows its keys.

## The router

`api` has one router for proxies and one for members, and `node` selects one by the backend that it passes. A third one for migrations
would have to be exchanged when a log entry is applied, so the member's router tests the phase.

## Size

The review expected to save 700 lines, and that guess was wrong. The shared streams, the echo, the forwarded heartbeats and three read orders
are gone, but routes, batches and the probe take as many lines, and the two new packages need exported names and imports. The gain is that each
rule exists once.
