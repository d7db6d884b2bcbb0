# Preparation before the commit, and updates without values

## Problem

Members with 8 cores and 10 million objects stopped at 30,000 to 39,000 writes/s, with the apply goroutine always busy and three cores idle.
[apply-step.md](apply-step.md) had moved the work on values to workers, but apply started them only after the commit, did half of that work itself, and waited for the rest.

A member's profile before the changes, in µs of CPU per write (three members with `GOMAXPROCS=8` on a busy host, storm, 300,000 objects, grpc-go's server):

| Work | 8,000/s | 28,000/s | Goroutine |
|---|--:|--:|---|
| Finding keys, rebuilding and encoding values | 16.4 | 15.0 | Apply did 14.6 and 7.1 of it |
| Decoding entries and commands | 3.5 | 2.2 | Apply |
| Comparisons, records, index | 2.3 | 2.9 | Apply |
| Feeds, and waking streams | 9.3 | 3.2 | Apply |
| The proposer's delta, for a third of the writes | 15.5 | 10.2 | Request |
| The collector's background marking and sweeping | 4.6 | 2.7 | |
| Whole member | 254 | 133 | |

So apply is a seventh to a fifth of a member's CPU. It limits the capacity because it is serial, and cannot by itself halve the cost of a write.

## Roofline

These are estimates for an update of a 2 KB value, with 0.1 µs for a cache miss and 0.25 µs if it also misses the TLB under nested paging. Uniformly chosen keys have
about 2 deltas in their chain after an hour at 2,000 writes/s, and about 7 from 8,000 on, as hot keys always do.

| | With values | Without |
|---|---|---|
| Dependent misses in the index | 4 with 2 million keys, 6 with 10 million | The same |
| Dependent misses in records | 1, and 1 for each delta | 1 |
| Misses in the dictionary, partly overlapping | 40 | 0 |
| Bytes copied | 4 KB, and 2 KB within the L1 cache for each delta | 0.7 KB |
| Bytes allocated | 4.5 KB | 0.5 KB |
| The full value of every 16th version | 1.3 µs | 1.8 µs, because it must also be rebuilt |
| Page faults | One per 250 writes, when a sealed file is first read | The same |
| **CPU at 2,000/s; 8,000/s; 80,000/s with 10 million objects** | **8; 10; 11 µs** | **4; 4; 5 µs** |
| Of that, necessarily serial | Under 1 µs | Under 1 µs |

A wake-up costs 10 to 20 µs of CPU. An entry has 1 or 2 writes at 2,000/s, 3 to 9 at 8,000/s and 40 or more at capacity, so one more goroutine per entry doubles
apply's cost at the lowest rate and is free at the highest.

## Preparing an entry while it commits

When an entry of 3 KiB or more is appended, one of four workers decodes it and loads its keys from a view. The serial step uses a result if the key's index slot
still has the address that the worker read. That one check replaced the invalidation of prefetched keys, and also covers overwritten entries and expiry. Results are
looked up in order, so the hash table is built only for a batch that skips keys. At most eight entries are prepared ahead, because hot keys would otherwise change first.
The workers are ordinary steps of the consensus node, so the simulation runs them.

In the cluster above, at 28,000 writes/s, the apply goroutine's CPU fell from 17.3 to 7.7 µs per write, and its busy time from 21.1 to 11.2 (one run each).

Five members with 6 processors each and the generator on an idle 32-core host, 200,000 objects, steps of 4 s, three rounds. The host's steal time fell from round to round.

| Prepared entries; workers for the others | Delivery p99 at 8,000/s, ms | CPU there, µs | Write p99 at 40,000/s | Delivery p99 at 70,000/s |
|---|---|---|---|---|
| None; from 16 keys | 5.0, 4.7, 4.2 | 239, 232, 223 | 13.6, 11.3, 10.5 | 63, 46, 26 |
| All; from 16 keys | 6.5, 4.4, 4.2 | 254, 242, 232 | 24.1, 9.7, 9.0 | 107, 45, 43 |
| From 3 KiB; from 16 keys (`cae21bf`) | 4.6, 4.9, 4.5 | 230, 233, 227 | 10.5, 9.5, 8.4 | 47, 86, 29 |
| **From 3 KiB; from 48 keys** | 5.1, 4.6, 4.2 | 239, 234, 220 | 10.2, 10.8, 7.8 | 78, 42, 28 |

The first two rows are the third with another `minPreparedEntryBytes`. All took 57 to 58 µs per write at 70,000/s. On one host, whose processors are the limit, preparation
therefore gains about a fifth of the write p99 at 40,000/s and no capacity. Preparing every entry costs 10 µs per write at 8,000/s and gains no latency.

## Updates without values

A proxy that holds a key needs only the delta and the new value's hash, which are both in the command. Members still rebuilt both values, to check that the delta yields that hash.

| Option | Verdict |
|---|---|
| Only the receiving member checks | Weaker: a member with a damaged base would spread a wrong value |
| The command carries the proposer's state hash | That covers the commands that it applied, not the bytes that it has just read |
| A hash of the value in each record | It survives restarts, but 4 bytes are 1% of the disk, which is the whole margin, and it is a new format |
| Watchers rebuild values when they send them | Not built. A stream on everything would do all the work serially, after the commit |
| **A hash of each current value in the index, and a certificate from the proposer** | 8 bytes of memory per key and 11 per command |

The [certificate](../docs/formats/commands.md#delta-certificate) binds the payload that the proposer has checked to the hash of the base that it used. If it does not match, a member
checks the delta as before. So it is a hint that changes no result, and old members ignore it. The hashes are not persisted: after a restart, each key's first update takes the slow path.

The receiving member must now rebuild the base of a proxy's write before it proposes it, which it used to do in apply. For a stock client it has the base already, and adds one expansion.
With stock watchers of all keys on every member, as in the storm, nothing is gained.

The hub tells the workers which ranges need values through an immutable set. A watcher that arrives after that decision, or starts in the past, reads those events from storage.

Three members behind one proxy, 50,000 objects, 20,000 writes/s, one profile of 3 s each on an overloaded host. 98% of the updates omitted their values.

| CPU, µs per write | With values | Without |
|---|--:|--:|
| Preparation and apply, on the three members | 27, 24, 19 | 13, 10, 9 |
| The two members that the proxy does not use, in all | 62, 47 | 32, 30 |
| The member that it uses, in all | 101 | 93 |
| Of that, the goroutine of its `ExecuteTxns` stream | 21 | 36 |

The last row was a mistake: the check had moved from parallel workers to one goroutine, which it would saturate at 28,000 writes/s. A stream with more than 32 running
transactions now starts them on several goroutines. Its median write took 36 and 737 ms against 754 and 1,507, but at a load average of 70, so that gain is not established.

## The state machine alone

```sh
GOMAXPROCS=8 go test ./internal/mvcc -run '^$' -bench Apply -benchtime 1x -mvcc.objects 2000000 -mvcc.directory DIR
```

The benchmark now publishes to a hub with 101 feeds. Wall and CPU µs per write, on a busy host, with 2 million objects; each cell is the range of two runs.

| Batch | With values: wall | CPU | Without: wall | CPU |
|---|--:|--:|--:|--:|
| 1 | 17.8–20.2 | 19.6–20.2 | 8.7–10.5 | 8.8–10.6 |
| 3 | 14.4–17.7 | 16.3–17.9 | 5.8–6.7 | 5.8–6.8 |
| 16, on two workers | 23.9–26.3 | 31.3–37.5 | 8.4–8.5 | 12.0–12.4 |
| 200, on eight workers | 12.7–13.5 | 28.6–28.8 | 6.7–6.9 | 12.2–12.8 |
| **32, prepared ahead** | 3.7–4.0 | 17.0–17.5 | 3.2–3.3 | 10.1–10.2 |
| Bytes allocated, in batches of 32 | | 5,245 | | 1,240 |

The row of 16 is why workers now start from 48 keys. Of the 3 µs that remain on the apply goroutine, 1.4 are the transaction and its record, 1.1 the feeds, and 0.5 the
first access to index slots. That is not the 1 µs of the roofline, but it is a quarter of a core at 80,000 writes/s.

With 10 million objects, once each, at a load average of about 30:

| Batch | With values: wall | CPU | Without: wall | CPU |
|---|--:|--:|--:|--:|
| 3 | 19.3 | 19.5 | 8.0 | 8.1 |
| 200, on eight workers | 10.5 | 30.7 | 7.4 | 13.9 |
| **32, prepared ahead** | 6.0, of which 3.4 serial | 24.5 | 4.6, of which 3.7 serial | 12.1 |

So the CPU is still about twice the roofline. Separate machines were not measured.

## What was not kept

| Change | Result |
|---|---|
| Walking the delta chains of 16 keys together, so that their misses overlap | The walk is 2.6 µs in the profile, yet CPU per write was 18.0 and 20.4 µs against 15.6 to 18.4 |
| Prefetching the keys of a proxy's response on four workers | 11.4 against 11.2 µs per event, alternating every 500 events, with 300,000 objects and short chains. A proxy's apply is still serial |
| Publishing on its own goroutine | Not built: it would take 1 to 2 µs off a goroutine that is no longer the limit, and add a wake-up to every delivery |
| Reusing the memory of values and events | Not built. Background collection is 2% of a member's CPU, and allocation in apply 3 µs per write. Socket queues refer to values without a copy, so reuse needs reference counts, and a ring of 64 MiB would miss the cache as new memory does |
