# Testing the proxy

## Problem

The first proxy had passed one verified load run through a chain of two, and had no test. It promises a member's guarantees although it can be killed or cut off at any time.

## Four levels

| Level | Production code in it | What only it reaches |
|---|---|---|
| Model, `internal/mirror` | Subscription, cache, hub, engine | Arbitrary ranges, revisions that span responses, a server that is behind, damaged and full disks, budgets |
| Simulation | The same, on real replicas | Barriers across elections, snapshots and wiped members |
| Process tests, `cmd/revstore` | Everything | Sessions, writes, TLS, shutdown, memory |
| `revbench faults --proxies` | Everything | Linearizability of recorded histories |

The first two replace `upstream` and the serving loop of `Subscribe` by package `mirrortest`. Running the real loop there would have meant a step function for code that is mostly a `select`. The cost is that they do not test that loop.

Only every third seed of the simulation has proxies, so the others keep their schedules. 300 seeds took 13.6 and 14.0 s of CPU before, and 14.4 and 14.9 s after. Each of eight planted bugs is caught by seed 105.

## Findings

No test found a wrong event, a stale read or a repeated write. The faults were in availability, erasure and memory. Most were suspected from reading the code, and then shown by a failing test.

| Fault | Fix |
|---|---|
| The selection grew with the length of the watched keys, to 2 MB in a test. A server refuses that, which would stop every watcher of the proxy | Bounds are shortened to 120 bytes, which only widens ranges. 1,024 selected and 1,024 held ranges then fit 512 KiB |
| A rolling restart failed forwarded calls in 7 of 18 runs: gRPC tried to reconnect to the stopping member | See below; 0 of 36 runs |
| A `RangeStream` failed when a wider mirror replaced its own, and clientv3 does not repeat that call | The rest is forwarded at the same revision |
| A damaged mirror failed reads and ended watch streams (found by the model) | Both continue upstream |
| A proxy that lost its server right after the notice of a purge kept the values until it found another | The end of a subscription drops retired mirrors |
| The notice of a purge can precede its revision, so a load from a server that is behind could fetch purged values for good | Such a load waits |
| With 1,024 mirrors, a range that would replace them was never loaded | It is accepted |
| A watch of the key at the end of a held range reloaded that range | Single keys are not merged into loads |
| A full disk left the directory of a failed load (found by the model) | It is removed |

### Finishing a load

A load made its last `ReadEvents` call under the mutex of the subscription. All watchers waited for a round trip, and for up to 500 ms if the member's replay slots were busy. The simulation could not suspend it there either. The subscription already delivers every event of the range, so the load now collects those in a bounded tail, reads only the earlier ones from the server, and holds the mutex for the last few.

### Knowing that a write was not sent

A forwarded write may be repeated only if no server has accepted it. gRPC knows that, and itself retries on a new connection, but reports the failure of that connection like any other.

| Option | Objection |
|---|---|
| The `grpc.Peer` option stays empty without a stream | A refused first attempt had a stream |
| Match "connection error" | Nothing guarantees that a call in flight never gets that text |
| A stats handler that tracks attempts | It runs for every message of the delta stream |
| **A dialer that refuses its second call with a unique text** | Chosen. It also keeps a draining session from reaching a server of another cluster |

Only the last was built.

### Memory of forwarded responses

48 Ranges and 48 RangeStreams of 6.5 MB each took a proxy with a budget of 64 MiB to 569 MiB. They now take it to 70 MiB (peak resident size, one run each).

gRPC's client has no hook between a message's length prefix and its body, so the memory is reserved before the call, from the request's limit, and passed as the receive limit. A larger read fails at its prefix and is repeated with that size. Starting every read at the 16 KiB that need no reservation would be simpler, but a member would then read every page of a list twice. A forwarded stream holds 5 MiB for its whole life, under the existing stall policy.

A write cannot be repeated, so its response is received up to the largest response and charged afterwards. Many concurrent writes with unexpectedly large responses can exceed the budget while those arrive.

## Results

- The model passed 1,600 further seeds of 4,000 steps.
- Of 12,000 simulated seeds, 4,000 with proxies, two failed. Both concern the members' space alarm, and pass without `discardPredecessors`.
- Three fault runs passed: 3 members and 4 proxies, 5 and 6 with TLS, and 3 and 3 with the race detector. They had 82 faults and 117,752 recorded operations.
- After its member was paused, a stream through two proxies continued in 0.97 to 0.99 s in 16 trials, in half of which that member led.

## Open

- When a member goes silent, the writes of the next second are still sent to it, and fail with an unknown outcome. Hiding that needs deduplication in the cluster.
- If the cluster discards the revision of a lagging watcher before the proxy has heard of it, the stream ends as unavailable. The client gets the compacted response when it resumes.
