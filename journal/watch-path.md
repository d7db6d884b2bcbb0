# The watch path for a large control plane

The figures come from a host with a load average of 15 to 100 on 32 cores. CPU times, sizes and microbenchmarks are usable there; tail latencies are only an indication.

## The returned changes

`33f915e` exceeded its memory bound in 1 of 20 runs because of [the results of `ExecuteTxns`](bugs/txn-stream-results-uncharged.md), which none of its speed changes touched. With the returned changes, `test/resources` passed 20 of 20 runs.
Each row switches one change in an otherwise equal build, in three alternating runs.

| Change | Measure | Without | With |
|---|---|---|---|
| [Eviction of taken events](garbage-collection.md) | heartbeats at 30,000/s, one member: peak anonymous memory, MB | 358, 333, 378 | 278, 275, 274 |
| [Four workers in a proxy](proxy-cost.md) | `BenchmarkPipeline`, 500,000 keys, 4 processors: µs per event of a backlog | 7.3, 6.2, 7.0 | 5.0, 4.4, 4.5 |
| | CPU time per event at 40,000/s, µs | 20.4, 17.5, 19.0 | 22.8, 19.5, 19.1 |
| [LZ4 blocks](watch-batches.md#lz4-in-place-of-the-fixed-tokens) | broadcast to 60 streams at 8,000/s: the clients' µs per write | 314, 308, 314 | 214, 213, 207 |
| | The member's µs per write | 158, 187, 190 | 217, 207, 176 |
| | Bytes per event | 598, 579, 577 | 701, 710, 723 |
| [The tolerance for a large catch-up](watch-catch-up.md#a-guaranteed-slot) | Three members at 8,000/s, beside 50 watchers that are 300,000 revisions behind: write p99, ms. It was 1.7 to 5.6 without them | 16.9, 38.9, 15.9 | 9.7, 15.4, 7.6 |

The eviction had a flaw that its first version did not show. A cursor that has read from storage returns to its feed only if that still has every event since that read. At
150,000 writes/s, 16,384 references last 0.1 s, less than half as long as the whole share. So taken events now stay while a cursor needs more than one read.

The tolerance returned without the guaranteed slot and the shared pages, which the earlier measurements did not show to be the cause of the gain. It makes such a catch-up
slower; that was not timed.

## Publication on the apply goroutine

We expected feed matching to be a serial stage worth moving. `BenchmarkLiveEvents` has 60 watched ranges:

| µs per event | Lease of 573 bytes | Encrypted value of 10 KB |
|---|--:|--:|
| `Hub.Publish` | 0.5–0.6 | 3.2–3.5 |
| Polling and encoding, on a dispatcher's goroutine | 0.4 | 0.8 |

In two profiles of heartbeats, `Publish` was about 1% of the process. In the second, after the proposal path had been batched, it was 11% of the apply goroutine. The search of the
tree is a fifth of it, and most of the rest is the allocation of the event.

| Option | Verdict |
|---|---|
| Hand the changes to another goroutine | Not built. The applier reuses them, so they need a copy, and every creation of a watcher and every progress request would first have to drain that queue. It would save the apply goroutine about 0.4 µs for a wake-up per batch |
| Allocate small events and deltas from slabs | Built: 0.43–0.55 µs against 0.47–0.95. Not kept, because a slab retains evicted values outside the budget |
| Copy a large value without clearing its buffer first | Built: 3.2–3.3 µs against 3.2–3.5. The first touch of new memory is the cost, not the second pass |
| Refer to a large value in its log entry | Rejected on paper. One watched value would retain an entry of 256 KB |

## A value of 10 KB, from apply to the socket

A member makes one copy on the apply goroutine, for all streams. Each stream with `prev_kv` then sends 20 KB without allocating for them: it copies them into frames, `crypto/tls` copies
and encrypts them, and its records are collected for one write. In large-cluster on one member at 875 MB/s, that took 1.4 ns a byte, of which the kernel had 0.7 and AES-GCM 0.4. So all
copies together are about a quarter of the path, and one goroutine can send 700 MB/s, three times what an API server receives at the full rate. It was left as it is.

The path through a proxy had avoidable work, each time on a serial stage. `BenchmarkDeltaEvent`, three runs:

| Step | Before, µs | After, µs |
|---|--:|--:|
| The member encodes the event. It searched for a delta and then tried Zstandard, which cannot gain for a value that kube-apiserver has encrypted | 25–41 | 6.3–7.7 |
| The proxy parses it, now without a copy | 3.9–4.4 | 0.34 |
| The proxy publishes it, now without the copy of `Hub.Publish` | 3.2–3.5 | Not measured |

## Parameters of delivery

A *feed* is the list of a range's recent events, which its watchers share.

| Situation | Behaviour |
|---|---|
| The member is lightly loaded | Each event is sent as soon as it is applied |
| The member sends many small responses | After a send, a stream collects events for up to 10 ms |
| Several watchers of a stream have events | They take turns of about 128 KiB. Lagging ones take turns of one read from storage, which runs in the background, so current ones do not wait for it |
| A revision is too large to keep in memory (above 8 MiB) | The watchers of its keys read it from storage. Other watchers are not affected. A proxy also loads its copy of the changed range again |
| A watcher is behind its feed | It reads from storage, as fast as the client receives. Waiting watchers of the same range share one read |
| Within 125 ms after a progress request, a client reads a missing key that starts with `/`, on any member or proxy | The stream's current `progress_notify` watchers are notified of that revision, at most once a millisecond (or 10,000 notifications a second). kube-apiserver starts a consistent list with such a read, and repeats its request only after 100 ms. Between members this needs cluster version 5 |

| Resource, per member | Bound |
|---|---|
| Recent events and their compressed blocks | 64 MiB, or less with a small [memory budget](../docs/memory.md). Of those that all current watchers have taken, the last 16,384 |
| Events read from storage and not yet sent | 48 MiB or less, likewise, plus about 100 KiB for each stream that stops reading, or 400 KiB within a large revision |
| Size of one read from storage | From 32 KiB to 2 MiB. It grows with the history that the client has taken, and shrinks as that budget runs out |
| Rate at which history is sent | The [background share](../docs/admission.md#background-work), but at least 1.5 times the write rate if the client and the processors allow it |
| Simultaneous reads from storage | One per 2 cores, at least one |
| Key order of the history that lagging watchers of narrow ranges have read | 4 bytes per event; up to 12 if it was read within the newest MiB of the log |
