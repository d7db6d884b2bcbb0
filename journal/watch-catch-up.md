# Lagging watchers

The rate limit below was replaced by [one admission controller](admission.md). [The last sections](#a-guaranteed-slot) have the present design.

## Problem

A cursor that has left its feed reads storage. One watcher a million events behind must be current in 5 s. Hundreds of them are the normal case after a failover, and must neither exhaust memory nor starve writes.

## Memory

A semaphore on bytes would let streams that stop reading hold the whole budget and block all others forever. So the budget never blocks: it sets the *size* of a read, a sixteenth of what remains, from 2 MiB down to 32 KiB. A buffer is counted until gRPC frees it, through `mem.BufferPool`. Each stream also lists its buffers, and releases them when it closes, because we could not rely on gRPC to free the queue of a broken connection.

## A failure: 500 streams that never caught up

The first version gave each watcher its own scan, and passed every property test. On 4-core machines at 8,000 writes/s, a partition of 6 s left 500 streams 10 s behind on one member, and they were still behind 5 minutes later. There were three causes.

| Cause | Evidence | Change |
|---|---|---|
| Each watcher of 1% of the keys parsed the whole log | Parsing records was 80% of the replaying goroutines' time | A key order for each 1 MiB of log, built on first use, 4 bytes per event. 100 narrow replays of 20,000 events make 90,000 file reads |
| Each value was decoded once per watcher, ten times in all | With key orders alone they still did not catch up in 25 s, and decoding delta chains had become most of the cost | Watchers of one range that wait for a read slot share the next read. It starts at their lowest cursor, so they converge |
| A read ended at the feed's oldest revision. Under load that had moved on by the next turn, so a watcher trailed it forever | Found by reading the code. The model test missed it, because it checks completeness after the writes stop | A read continues to the current revision. A test counts reads under continuous writes |

The last two changes were made together, so their separate gains are unknown. With both, that experiment (one member, `GOMAXPROCS=4`, 87,000 revisions behind, beside 500 live streams) finished in 12.6 s.

Rejected on paper:

| Option | Objection |
|---|---|
| A cache of decoded history for all ranges | A single watcher of 1% of the keys would decode 100 times what it needs, and cursors that drift apart would evict each other's data |
| One scan for all waiting watchers, routed through the interval tree | Wide and narrow ranges advance at very different speeds, so the group keeps splitting. Sharing within a range gets two or three decodings per event instead of one, with no scheduling policy |

`revbench scenario reconnect`, all streams on one member with `GOMAXPROCS=4`, 8,000 writes/s, on a busy 32-core host, one run each, before the rate limit below:

| Absence | Current after |
|---|---|
| 10 s | 2.3 s; 2.6 s with two read slots instead of one |
| 110 s | 42 s. That is 12 million deliveries, about 0.9 GB/s, so sending is the limit |

## One watcher

A read is decoded by several cores and then encoded serially, so small reads spend their time starting workers. Raising the largest read from 512 KiB to 2 MiB changed 400,000 events from 4.1 and 4.6 s to 2.3, 3.4, 3.5 and 3.8 s on a busy host. On an idle 32-core machine with five members in the storm, 1,015,000 events with `prev_kv` took 5.3 and 4.7 s (commit 5638544).

## Protecting writes

We assumed that a limit on simultaneous reads bounds the CPU of catch-up. It does not: each read uses up to eight workers, and one shared read feeds many sockets. With 50 such watchers on that idle machine, the five members used 23 cores, and write p99 rose from 6 to 152 ms (median delivery from 2.8 to 43 ms).

The first remedy (commit 5eb274d) was a fixed limit of 1 GB/s per member, about what one watcher needs for its 5 s. A fixed limit could recreate the failure above for streams whose live rate alone exceeds it, so a watcher that advanced at less than twice the write rate was exempt.

With the limit, in one run on a shared 32-core host with five members and 100,000 objects at 8,000 writes/s. The steps follow each other, so memory accumulates:

| Step | Write p50, ms | Write p99, ms | Generator lag p99, ms | Memory of a member, MB |
|---|--:|--:|--:|--:|
| No lagging watcher | 3.1 | 12.5 | 1.0 | 453 |
| One, 1,023,000 events behind: current in 4.7 s | 3.1 | 9.7 | 1.1 | 650 |
| 500 that stop reading | 2.7 | 148 | 119 | 737 |
| 50 more, 1,103,000 events behind | 3.6 | 90 | 11 | 756 |

The median is protected, but the target of at most a doubled p99 is missed, and memory ends 303 MB above the baseline against a target of 256. 
## What the profile showed

We then ran the scenario under `perf record -g` with the collector's trace, on 100,000 objects. Write p99 was 6.5 ms without a lagging watcher, 143 ms with 500 stalled ones and 238 ms with 50 lagging ones. Memory rose by 376 MB. There were five separate causes.

| Cause | Evidence | Change |
|---|---|---|
| The generator measured itself. Each extra connection waited in `poll(2)` on its own thread, and held a processor until the runtime retook it | Generator lag p99 of 94 ms in the stalled step, with members at normal CPU | Those connections use the runtime's poller. Lag p99 1.1 ms |
| `sync.Pool` keeps a private item for each of 32 processors. One watcher's goroutine left a 2 MiB buffer and a 2.5 MB arena on each | The live heap rose from 157 to 265 MB for *one* watcher, and the collector doubled that | A free list of weak pointers (`internal/freelist`). One watcher costs 33 MB instead of 227 |
| A stream that never reads was given reads of 2 MiB | Live heap of 315 MB in the stalled step | A read is at most a quarter of what the watcher has taken, as in TCP's slow start. 500 stalled watchers cost 40 MB instead of 282, including the step before |
| The fixed limit was what made one watcher slow | 1.07 million events of 4.2 KB take 4.5 s at 1 GB/s. Unlimited, the pipeline reaches 1.3 to 1.5 GB/s | The limit adapts |
| Watchers share a read only if they wait. On a saturated host the limit is not reached, so nobody waits, and each decodes for itself | With a limit of 1.5 GB/s, decoding took 11 cores and the host was full: write p99 180 ms. A value costs 12 µs to decode and about 3 to send | The limit adapts |

The memory figures come from one run with both memory changes, so the second row's is an upper bound of its own gain.

## Yielding

No fixed limit serves both cases: one watcher needs over 1 GB/s, and five members that each send that much fill the host. The limit has to follow the load.

| Signal | Verdict |
|---|---|
| Threads at idle priority | Rejected on paper. A starved thread would hold up the collector's pauses, and the sockets are written by gRPC's goroutines |
| Time from commit to publication | The cleanest in a trace: 1.2 to 1.5 ms without lagging watchers, the same with one, 1.8 to 1.9 ms with 50. But it needs a baseline, which moves with the load, the disk, and the clock of each new leader |
| **Scheduling latency from `runtime/metrics`** | Chosen. It needs no baseline, and includes time lost to other processes. It does not see a full network link |

The share of goroutines that waited 1 ms or more:

| State | Share |
|---|--:|
| Storm at 8,000/s | 0 to 0.1% |
| The same with one lagging watcher | 0.8 to 1.0% |
| With 50, throttled | 0.7 to 2.2% |
| Storm above capacity | 10 to 16% |

Every 50 ms the limit rises by 300 MB/s, or falls to 80% of the actual rate if that share is above 5%. For a total backlog above 4 GB, the step and the threshold shrink in proportion, down to a tenth. It falls below the *actual* rate so that watchers wait, and waiting is what makes them share reads. A shared read is divided by its number of watchers, so that it releases at most 8 MiB at once.

Five versions were wrong:

- Halving at each interval above 2% reacted to single garbage collections. The share is now smoothed over about four samples.
- With one threshold of 1%, a single watcher throttled itself: 4.8 s at full size, and over 10 s on a host with CPU steal, while write p99 did not move. Each read starts seven workers, which presumably wake one after another, and the last ones count as delayed.
- Dividing 5% by the *number* of watchers, down to 1%, left 50 watchers at a write p99 of 12.5 ms against 5.1. A lower floor would also have slowed 500 streams that reconnect after a few seconds. The backlog in bytes tells the two apart.
- On a member without writes, the workers are nearly all observed goroutines. With 16 of them, a lone watcher stayed at 80 MB/s. The share is now taken of at least 5,000 observations a second, and the same run reaches 1,340 MB/s.
- Exempting *each read* that advanced at less than twice the write rate does not guarantee progress at a low limit: exempt and delayed reads alternate, and their mean can be below the write rate. Now no delay exceeds the time in which writes produce two thirds of the read's revisions, counted from the previous scheduled start. Counted from the actual start, 10 watchers got 350 MB/s instead of 500.

## Result

`revbench scenario catch-up --backlog-rate 36000 --duration 8s --catch-up-timeout 20s`: 2 million objects, five members on an idle 32-core host, commit c634ea4, three runs. The first had CPU steal. The steps follow each other, so memory accumulates.

| Step | Write p99, ms | Highest memory of a member, MB | Current after, s |
|---|---|---|---|
| No lagging watcher | 6.4, 5.5, 5.1 | 796, 726, 730 | |
| One, a million events behind | 7.0, 6.8, 6.0 | 775, 754, 755 | 4.7, 4.5, 4.5 |
| 500 that stop reading | 6.5, 5.5, 6.0 | 779, 757, 757 | |
| 50, a million events behind, first 20 s | 9.5, 7.9, 7.9 | 805, 782, 786 | Not within 20 s |

The 50 watchers need 210 GB, and get it slowly by design: at the floor of 1.5 times the write rate, a backlog of two minutes takes four. We did not run that step to its end. 500 streams that resume on one member after 40 s are current in 5.1 s, with a write p99 of 13 ms against 5.6 (one run, 100,000 objects).

One watcher is limited by the goroutine that owns its reads, which is always busy at 1.4 GB/s on a member without writes: 39% copying decoded values into the response, 33% decoding its own share, and 18% scanning records. 4 workers give 1.2 GB/s and 16 give 1.3. A gRPC write buffer of 128 KiB instead of 32 gave nothing. The next step would be to scan the next batch while the workers decode, or to decode straight into the response.

## The size of a shared read

Three later runs at full size had 2.0 to 2.5 times the write p99 with 50 lagging watchers. A shared read then released at most 2 MiB, on the theory that long bursts delay writes. A throwaway build switched variants every second, on all members at once, with 100,000 objects. The table has the median of the seconds' write p99; each column is one run on an idle host.

| Variant | 9 or 10 seconds each, ms | 13 to 21 seconds each, in random order, ms | Sent by five members, GB/s |
|---|--:|--:|--:|
| 2 MiB | 6.0 | 8.3 | 2.4, 2.8 |
| 2 MiB, held at the floor of 1.5 times the write rate | 5.4 | | 2.5 |
| The same, with the watchers' sends spread over the interval | 6.2 | | 2.4 |
| 0.7 MiB, at the floor | 5.6 | | 2.4 |
| **8 MiB** | | 4.6 | 3.2 |
| 8 MiB, spread | | 5.1 | 3.1 |
| 6 or 8 MiB, spread and at the floor | 4.7 | 4.2 | 2.6, 2.6 |
| For comparison: at the write rate, which never catches up | 4.6 | | 1.7 |
| For comparison: nearly paused | 4.7 | | 0.3 |

The theory was wrong: spreading the bursts gains nothing, and fewer, longer ones are better. Presumably a write suffers from the number of wake-ups, not from the bytes. Three earlier runs of this experiment, beside builds at idle priority, showed only noise.

At first we changed only the size. But the members then saw less contention and raised their limit: the generator's CPU per write went from 246 to 752 µs, and the write p99 from 3.6 to 6.9 ms. The monitor sees neither the clients nor the network. So the highest limit now also falls with the backlog, to 500 MB/s at 16 GB. Two runs with 300,000 objects then had 4.6 ms against 3.5, and 4.0 against 4.2. The price is that such a backlog is not sent faster on an idle host either; one watcher a million events behind is not affected.

## Many watchers on an idle member

After a broadcast far above its capacity, 499 streams were still 41,000 revisions behind 165 s after the last write, and gained 310 a second. A log of the limit showed why: a shared read wakes 100 streams and their writers, those wait for each other, and the monitor takes that for contention. Without writes there was no floor, so the limit stayed between 64 and 750 MB/s.

| Option | Verdict |
|---|---|
| No limit without writes | One write a second would restore the fault |
| A higher lowest limit | It would also apply to one watcher of large values on a busy member |
| **Each watcher may gain 4,000 revisions a second, as it may in the storm, but at most 16 MB** | Chosen. The members then send no more than they would at 8,000 writes/s |

After `revbench run broadcast --objects 50000 --rate 24000 --duration 4s`, the slowest stream gained 1,200 revisions a second before, and 4,100 afterwards (one run each).

## A member that is paused

While [looking for another cause](latency-across-machines.md#one-stream-after-a-failover), we emulated steal time at 8,000 writes/s: SIGSTOP paused a follower for half of the time, for
50 ms on average. Six clientv3 watchers of everything, with distinct prefixes so that they share no read, started 40,000 revisions behind. From second 2 to 13, the two that we followed
went from 21,000 and 18,000 to 30,000 and 23,000. The floor of 1.5 times the write rate had two defects:

- A late read shortened later delays by at most 20 ms, so the rest of each pause was lost. The bound is now 500 ms.
- The write rate came from the last sample alone. One that ends directly after a pause lacks the revisions that are not applied yet. A moving average is now its lower bound.

The first change alone made that experiment converge, in 11 s. But on a quieter host the old code converged too, in 2 to 3 s, presumably because it saw no contention.
With the follower also confined to four cores that each ran a busy loop, the second defect showed:

| Version | Revisions behind after 13 s, the worse of two watchers |
|---|---|
| Before | 43,000, 42,000, 15,000 |
| Lost time is recovered (`7fe2ced`) | 29,000, 31,000, 39,000 |
| **And the moving average** (`f238575`) | 34,000, 16,000, 0 |
| For comparison: no throttle | 0, after 12 to 13 s |

Only the first two rows alternated, and the runs are noisy, because that member has hardly enough CPU. Each defect therefore has a test on a simulated clock, which
fails without its change. Pauses of 5 ms, or a single watcher, converged before too. A pause above 500 ms is still partly lost. The bound stays, because it is also
the burst that every stalled client gets when it reads again.

The cost, with five members and the generator on 14 cores of a shared host, 105 streams and a backlog of 600,000 events:

| Version | Runs | Storm's write p99, ms | One watcher is current after, s | Write p99 with 25 lagging, ms | As a multiple of the storm's |
|---|--:|--:|--:|--:|---|
| Before | 5 | 3.5–5.2 | 2.7–3.6 | 10.8–17.9 | 4.7, 2.8, 3.0, 3.1, 3.1 |
| First change | 3 | 4.7–5.2 | 3.2–3.4 | 14.6–15.1 | 3.1, 2.9, 2.9 |
| Both | 3 | 2.9–3.8 | 2.5–2.7 | 9.2–12.8 | 3.2, 3.3, 3.4 |

The host's other load moved these figures more than the changes did, so a cost of a tenth in the multiple is not excluded. No version meets the target of 2 on so few cores.

## One large revision

A revision must reach the client as one gRPC message, unless the client asked for fragments, and kube-apiserver does not. The response to a deletion of 900,000 keys with `prev_kv` is 1.9 GB, and was built in one growing buffer.

| Option | Objection |
|---|---|
| Cancel the watcher | Breaks P3, and every later watcher from before that revision would fail too |
| Fragments only | Does not help the clients that matter |
| Compress it in memory | A constant factor, and none for encrypted values |
| A mapped temporary file | Needs the disk space for each watcher, and gRPC does not report when it drops the buffers of a broken connection |
| Buffers that read on demand | Chosen first, and replaced below. One pass measures parts of 128 KiB. Each part is a `mem.Buffer` that reads its events again when gRPC's writer asks for its bytes |

One member on 8 contended cores, one run each:

| Version | Anonymous memory, MB: before, peak | Seconds: one message, fragments |
|---|---|---|
| Built in memory (5eb274d) | 293, 8,630 | 30, 13 |
| Read on demand | 329, 389 | 24, 21 |

That version (a0e6e88) had three faults. `ReadOnlyData` cannot fail, so after an error it returned zeros to make the client's parser fail. It ran in gRPC's connection writer, so a slow disk stopped every stream of the connection: in a test, a Put on it timed out. And each watcher measured the revision for itself.

### Writing one message in parts

| Option | Verdict |
|---|---|
| Build it once in memory under a budget, and end clients that pause | Rejected on paper. One response can be 2 GiB. Ending the stream frees nothing, because gRPC queues the trailers behind the data |
| Read ahead on another goroutine for the lazy buffers | Rejected on paper. The writer still waits when the disk is slower than the network, and still has no error path |
| Complete a failed message with padding and `fragment`, then send the compacted error | Rejected on paper. clientv3 would cope, but a client that did not ask for fragments would apply half a revision |
| **Call the transport stream's `Write` for each part** | Chosen. HTTP/2 does not care where a message is cut, and `Write` waits for the stream's flow control. The stream's own goroutine reads, and returns an ordinary status |

`Write` is exported, but its options type is internal to gRPC, so the call uses reflection. The tests of package `api` fail if a gRPC upgrade changes it. Such a message bypasses gRPC's compressors and stats handlers. After an error the trailers carry the cause, though grpc-go's client reports the truncated message instead. No view is held between parts, because a stalled client would block expiry and purges.

Two more faults showed only when we measured with paused clients. A revision just below 8 MiB stays in its feed, and each watcher held a whole response, a full copy if it allowed fragments. It is now sent in parts too, from the feed until that evicts it and then from storage. And with a separate measurement for each watcher, nobody received a byte until all had finished, so they now share one.

One member with `GOMAXPROCS=8` on a busy host, values of 2 KiB with `prev_kv`, one reading client, one run each:

| Deleted keys | Paused clients | Version | Delivered after, s | Peak anonymous memory, MB |
|--:|--:|---|--:|--:|
| 3,000 | 200, with fragments | a0e6e88 | 0.4 | 1,281 |
| | | Parts from the feed | 0.1 | 109 |
| 30,000 | 100 | a0e6e88 | Not within 25 | 125 |
| | | Written in parts (4be7630) | Not within 25 | 140 |
| | | Shared measurement | 1.0 | 137 |
| 300,000 | 100 | The same | 5.9 | 261 |
| 30,000 | 1,000 | The same | 3.6 | 449 |

Clients that do read still decode the parts separately.

## Reads outside Poll

`Poll` slept for the throttle, up to 100 ms, and then waited for a slot and for the disk. clientv3 puts many watchers on one stream, so a current watcher waited for all of that at every turn of a lagging one.

| Option | Verdict |
|---|---|
| Return the throttle's deadline, and only try to take a slot | Rejected on paper. The read itself still blocks, and watchers that do not queue cannot share reads |
| A goroutine for each lagging watcher | Rejected on paper. A stream with 100,000 watchers that stops reading would hold 100,000 results |
| **One background read for each stream** | Chosen. `Poll` starts it, and a later `Poll` takes the result. The simulation schedules the read as a seeded step |

The pacer's delay ends when a read does. Otherwise a busy current watcher would limit a lagging one to one read in 10 or 20 ms.

The hand-off has no measurable cost. `revbench scenario catch-up` with one member, `GOMAXPROCS=4` and 80,000 events, three alternating runs on a busy host:

| Version | One watcher is current after, s | Ten, s |
|---|---|---|
| a0e6e88 | 0.71, 0.73, 0.65 | 3.8, 3.0, 4.0 |
| Background reads | 0.85, 0.65, 0.51 | 3.5, 3.0, 2.7 |

## A guaranteed slot

With [the exemption](admission.md#convergence) of `940a11f`, 50 lagging watchers multiplied the write p99 by 2.4 to 2.6. Exempt reads started at once on every slot, so they came in bursts, and watchers had no time to join them.

| Option | Verdict |
|---|---|
| Raise the share while a cursor falls behind | Rejected on paper. One slow client would lift the limit for all background work |
| Overdue reads queue only for one additional slot | Rejected on paper. Nearer cursors could starve a distant one, even of the share |
| Decide between the share and that slot when the read is planned | Built. A test showed that a read which is slightly early then waits in the share's queue, however long that is |
| **A read waits for both, and claims the additional slot from its due time on, smallest backlog first** | Chosen. Reads are evenly spaced. In a test, 20 cursors that need twice the slot's capacity become current in turn |

The exemption was not the main cause. A throwaway build changed its settings between steps of 3 s: full size, 32 cores, 1 to 3% steal time, one step each, write p99 5.5 to 5.8 ms without lagging watchers.

| With the guaranteed slot | Write p50, p99, ms | Member, µs per write |
|---|---|--:|
| The share rises until the mean latency is 1.5 times the base | 4.2, 15.1 | 440 |
| The same with 3 loading goroutines in place of 6 | 3.8, 12.0 | 464 |
| 3 goroutines, until 1.125 times | 3.1, 8.4 | 404 |
| The share fixed at its minimum | 3.1, 8.1 | 390 |
| The same with serial reads of 128 KiB | 2.9, 7.0 | 375 |

A controller uses all the delay that it tolerates, so a higher charge for sending would change nothing. A tolerance of a fifth for all work slowed a smaller resume from 4.6 to 8.2 s, and 3 goroutines slowed one watcher from
4.5 to 5.4 s. So the tolerance now shrinks with the backlog in bytes, from a half at 10 GB to an eighth at 40 GB. `a0e6e88` had the same rule in its own governor, and we had dropped it with that.

## Less work in a resume

- **Serial reads.** While other reads wait, one read no longer starts workers. They occupied all processors in bursts, and the share did not count their time. Three members, 400,000 revisions, one run each on a shared host: 5.6 s at a write p99 of 16.4 ms became 4.6 s at 11.0.
- **Shared pages.** Each delta stream read, compressed and encoded every event itself. Subscriptions of one selection now share pages. Weak pointers held them at first, but then page boundaries depended on the collector, and a simulation must be repeatable. A cursor between two boundaries reads up to the next one, and follows the others from there. One member, ten caches, 400,000 revisions, two alternating runs: not current in 18 s at 413 and 401 µs per write before, and current in 11.0 and 11.8 s at 261 and 297 afterwards.

What remains is flat. Of a member's CPU time in a serial resume, rebuilding values takes 27%, and sending 18%.

| Not done | Reason |
|---|---|
| No copies of hot values into the cache during a replay | No gain: 505 against 549 µs per write in one run, and a write p99 of 13.1 against 12.0 ms |
| Reads of 512 KiB | Within the noise: 10.2 against 12.0 ms |
| Let narrow streams take their events from the read of a stream on everything | On paper it halves the loads, but needs such a stream at the same revision, which an API server does not have |

## Result of these changes

`revbench scenario resume catch-up resume catch-up --backlog-rate 48000 --duration 2s --warmup 1s --catch-up-timeout 12s`, `48c140d`, full size, an idle 32-core host. It includes the cheaper loads of `9b9828d`.
The steps without a lagging watcher had a write p99 of 4.4 to 5.2 ms, and once 6.9.

| Step | Current after, s | Write p99, ms | Before, s | Before, ms |
|---|---|---|---|---|
| One watcher | 4.0, 4.1 | 5.2, 5.2 | 4.4, 4.4 | |
| 500 stalled | | 6.4, 4.7 | | 6.4, 5.8 |
| 50 lagging, first 12 s | | 7.2, 7.2 | | 11.8, 11.0 |
| 500 streams resume | 9.6, 8.9 | 13.8, 9.2 | 10.6, 10.2 | 15.1, 10.8 |

So a resume still multiplies the write p99 by 3.1 and 2.04. A lower tolerance would trade that for its time.

Fifty caches of 50,000 objects, 1.05 million revisions behind, were not current after 32 s. The generator used 17 cores for 1.3 million events a second, and its write p99 was 107 ms. The members had
252 µs per write against 225 before. [A cache's cost per event](watch-batches.md#why-500-caches-do-not-keep-up) is the limit, so that case needs the clients on their own machines, where it has not run.

## The start of 500 stalled watchers

`revbench scenario catch-up --repeat 1 --duration 4s --catch-up-timeout 12s --backlog-rate 40000`, at full size on a quiet host, looked like a regression. Earlier runs had 1.1, 2.2 and 9.6 times the
undisturbed p99. Eighteen smaller trials, with and without huge pages, had no spike and no `compact_stall`.

| Write p99, ms | `c534272` | `cab6a331` |
|---|---|---|
| 500 stalled | 5.8, 5.8, 6.3 | 5.6, 7.9, 90 |
| 50 lagging | 23, 11.3, 12.5 | 9.5, 19.5, 21 |

One watcher once took 5.5 s at `cab6a331`.

Under `perf record`, the 500 watchers cost the five members about 350 ms of CPU time, half of it in reads from storage, and the generator 115 ms. On a quiet host they connect within 40 to 70 ms, while the
storm already uses half of the cores. A step of 2 to 4 s misses its p99 once writes are slow for 20 to 40 ms, so the result depends on what else happens in that burst. A throwaway build logged slow writes and
syncs, pauses and collections of each process, and page faults.

| Guess | Result |
|---|---|
| Linux grows a process's table of descriptors, which takes 13 to 40 ms here | Not the main cause. Three alternating runs at full size, two steps each: 4.7 to 10.8 ms, and 5.1 to 7.2 with the tables grown in advance. But `socket(2)` keeps its processor in Go, and one later step of 16.9 ms had the generator paused for 24 ms by it |
| Slow syncs | None of 12 ms or more in any logged burst |
| A distant cursor makes the feeds keep taken events, so the heap grows | A fix gained nothing (the third row below), and was dropped |
| **The reads are exempt from the background share** | A read of 32 KiB has 8 events, fewer than are written meanwhile. So every read but the first was exempt, started at once, and was hardly shared, for a client that receives nothing |
| **The generator collects garbage during the burst** | It did in most of the steps above 10 ms whose logs we saw. It now collects, and grows its table, before it opens the streams |

The 90 ms did not recur in 12 steps at full size and 36 smaller ones. The two largest spikes, with writes of 82 and 141 ms, came at the start of the *lagging* step in the first run on a fresh virtual machine, with
over 100 faults of huge pages and over 60,000 others in 400 ms. That suggests memory that the host had not backed yet, but we did not prove it.

A second build switched variants between steps, in random order: 300,000 objects, six runs, 12 steps of 2 s (stalled) or 3.5 s (lagging) for each variant, the generator unchanged. The undisturbed p99 was 4.5 to 5.8 ms.

| Step | Variant | Write p99, ms: median, range | Members' cores, median (7.0 undisturbed) |
|---|---|---|--:|
| Stalled | Before | 7.9, 6.0–16.9 | 7.3 |
| | **The first eight reads are not exempt** | 6.2, 5.5–12.8 | 7.3 |
| | And no retention for distant cursors | 6.9, 6.0–16.9 | 7.3 |
| Lagging | Before | 10.0, 8.7–14.8 | 15.3 |
| | Both changes above | 10.6, 9.0–56 | 15.2 |
| | **And an exempt read waits up to 4 ms** | 8.3, 6.8–14.6 | 12.0 |

The watchers of one shared read finish sending at slightly different times. The first to return started its exempt read at once, so the group split and each part decoded for itself. The short wait keeps it together,
at a fraction of the code of the guaranteed slot. In the product, a watcher that is alone on its range, or 4,096 revisions short of its floor, does not wait, so the floor holds at any write rate.

**The final code, `8a0116c1`, has not run at full size**, and the generator's change has no measurement of its own. So T5 is not shown to be met: the p99 was more than doubled in 4 of 24 stalled steps with the first
change (4 of 12 without), and in 3 of 12 lagging steps with both (4 of 12 without). In the six runs at full size before these changes, one watcher took 3.9 to 4.4 s.
