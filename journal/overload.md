# Overload, and members that fall behind

The congestion rule and the breaker below were replaced by [one admission controller](admission.md).

## The problem

At twice its capacity the store kept its leader, but the p99 was 2.8 s and took over 5 s to recover. Each member admitted 16,384 pending writes, and a queue that is always full adds only delay. It also slowed the member: with a goroutine per pending write, stack scanning took 5% of the CPU, and one run at 36,000 writes/s fell to 20,000 completed writes/s.

Separately, the cluster commits at the speed of its fastest majority. Under a bulk load across machines the slowest follower fell more than 7 s behind, and all of its clients' writes timed out with an unknown outcome.

## Admission

| Option | Result |
|---|---|
| A lower fixed limit | 2,048 writes are 0.26 s of a storm that enters at one member. A silent loss of the leader takes 0.45 s, and must cause no error. |
| A limit from the measured completion rate | The rate is zero during a failover, so the backlog that follows it would be refused. |
| CoDel: refuse while the oldest write is late, until one is fast again | The first fast write ends the episode, and the queue fills again. |
| **The large limit for 1.5 s, then a small one** | Chosen. The queue counts as congested above 2,048 writes and 250 ms, and congestion that recurs within 1.5 s continues the episode. A closed-loop client with many fast requests is not refused. |

The first three were compared by argument. `revbench scenario overload --objects 200000 --capacity 30000 --duration 10s`, which offers 60,000 writes/s, one run each:

| | Delivery p50, ms | p99, ms | Refused | Memory, MB | p99 of the next 10 s at 15,000/s, ms |
|---|--:|--:|--:|--:|--:|
| Fixed limit of 16,384 | 1,147 | 2,556 | 68,650 | 816 | 1,442 |
| Chosen | 225 | 573 | 69,133 | 546 | 254 |

The same number of writes completes, in a fifth of the time.

## The cost of a refusal

That was enough at twice the capacity, and not at six times. A write reached the queue's check only after it had a goroutine and was decoded, delta-encoded and compressed, so refusing cost nearly as much as accepting. On one core, 19,000 runnable goroutines left the apply goroutine one turn every few seconds. The admitted writes timed out, their retries added to the load, and the member completed nothing for over 10 s.

A refusal by the queue now makes the API refuse writes for 50 ms from their headers, on the connection's reader (gRPC's tap handle). Counting calls in flight there would need a callback at the end of every call, and a flag published by the consensus timer would be starved like the apply goroutine.

One member on one core, where it completes about 4,000 writes/s; `revbench run storm --nodes 1 --objects 20000 --rate 4000,10000,25000,1000`, one run each:

| | Completed at 25,000/s offered | Delivery p99 there | Median in the next step, at 1,000/s |
|---|--:|--:|--:|
| Refusal at the queue | 760, 450 and then 0 a second | 13.6 s | 8.9 s, and 85% refused |
| Refusal from the headers | 3,900 to 4,200 a second | 2.0 s | 1.6 ms, and 4% refused |

## Waiting reads that starved apply

One member shared 8 cores with the generator under `storm-mixed` at 24,000 writes/s, near saturation. After 285 s it completed no new write for 2 minutes, until the generator gave up. With 200,000 objects, a `SIGSTOP` of 12 s reproduced that at once.

The member used only 3 cores. Its goroutine profile had 25,705 reads waiting for their read barrier and 19,691 requests waiting for the consensus mutex, and `completeReads` ran under that mutex for 2.4 s of a 3 s CPU profile. It scanned every waiting read after each ReadIndex round, and a sole voter ends a round at once, so each new read cost one scan. Apply needs the same mutex and queued behind the requests. Reads therefore left the queue mostly by timeout, and new ones kept it full. The write admission had no effect on this loop, and `storm` has no reads to start it.

Read indexes and terms do not decrease along the queue, so the scan now ends at the first read that must wait. A lower limit on pending reads was rejected by argument: it would refuse reads during a failover, and keep the quadratic cost.

`revbench run storm-mixed --nodes 1 --streams 1 --connections 30 --list-interval 0 --lease-ttl 20s`, completed writes/s, one run each:

| | Full scan | Scan to the first waiting read |
|---|--:|--:|
| 200,000 objects, 24,000/s, after a pause of 12 s | 0 for the 55 s observed | 21,000 about 10 s later, then 24,000 |
| 200,000 objects, 60,000/s for 22 s | 0 | 6,600 to 14,700 |
| The next step, at 15,000/s | 0 | 15,000, without errors |
| 2,000,000 objects, 24,000/s (full scan: at c8980d8) | 0 from 290 s on | 16,800 to 24,100 for 7 minutes, apart from samples of 2,400 and 10,800 around one stall of 4.3 s |
| `--nodes 3`, 200,000 objects, 30,000/s | 21,400 to 23,400 | 22,000 to 24,400 |

Three members did not collapse at that rate: a round takes a network round trip there, so many reads share one scan.

Two things remain. At 60,000/s the write p99 is 8 to 10 s, and the watch stream falls 23 s behind until the overload ends. The cause of the 4.3 s stall was not investigated.

## A member that falls behind

The age of a member's own pending writes is a poor signal: once it refuses new ones it has no measurement, and admits again. The distance to its commit index misses a follower whose log is behind too. Members already exchange a report four times a second, so it now carries the applied index. A member that has not reached, after 3 s, an index that another one reported stops serving, exactly as during its start: clientv3 repeats writes and reads elsewhere and resumes watches there, and `/readyz` fails. That needs no common clock, and the fastest member always serves.

Slowing the leader down to the slowest follower was rejected, because one bad disk would then set the speed of the cluster.

## Retries sustain an overload

After that fix, a sole member still [failed to recover once](real-machines.md#an-overload-that-did-not-end). This reproduces it in a minute: confine
`revbench run storm-mixed --server revstore --nodes 1 --objects 100000 --streams 1 --connections 30 --list-interval 0 --duration 70s` to two cores,
and pause the member for 17 s. 100,000 operations then time out, and the generator repeats each write within a second of its failure, which offers up to ten times the capacity.

With 300,000 objects and 11,000 writes/s, a goroutine profile had 16,000 writes waiting for their result, 6,800 reads waiting for a read index and 8,500 goroutines queued for the consensus
mutex, which apply needs too. In the CPU profiles of two similar runs, handlers took 53 to 58% and reading frames 20%, with garbage collection in both; apply had under 11%.
So when the breaker closes, thousands of handlers start before the first is refused. Admitted writes probably time out again, and join the retries.

We tried a limit of 2,048 concurrent writes, checked on the connection's reader, for 5 s after each refusal. Operations in flight about 30 s after the pause, one run each:

| Writes/s | Without the limit | With it |
|--:|--:|--:|
| 8,000 | 100,000 | 100,000 |
| 11,000 | 99,965 | 86,099 |
| 14,000 | 99,995 | 96,142 |

That is no recovery, so it was not kept. Four more runs had 8,000 writes/s and the same pause:

| Variant | After the pause |
|---|---|
| Unchanged | No new write completed in 65 s |
| The generator waits for half of a write's age before a retry, without the limit of 1 s | 7,000 writes/s after about 20 s, and a steady 8,000 after 55 s |
| At most 128 HTTP/2 streams per connection | 8,000 writes/s within 15 s. The generator drops the calls above that limit, whereas clientv3 would queue them |
| Unchanged, but five members on 20 cores, all paused | 8,000 writes/s within 15 s |

So the failure needs both a shortage of CPU and retries without backoff. A fixed stream limit is unsafe: watches are streams too,
and enough of them on a connection would block its writes forever.

### The cause

Those runs measured the wrong thing. They offered the two cores' whole capacity, so a healthy member would not have reduced the backlog either, and the
generator's progress line counts only recently scheduled writes. The member's own counters were clearer: 20,000 refusals and about 100 revisions
a second, with up to 92,000 goroutines and 2 GB of memory.

This is receive livelock. The reader of a connection with a backlog never blocks, so it uses whole 10 ms time slices, and starts thousands of goroutines in each while the breaker is
closed. Apply and the log writer block often, and wait behind all of those each time. Every admitted write then times out and becomes another retry.

### Options

Two tests pull in opposite directions. **Retries** is the reproduction above at 6,000 writes/s, with 3 to 1,000 connections. **Steady** is
`revbench run storm --nodes 1 --objects 20000 --rate 3000,10000,25000,1000 --duration 3s,8s,8s,8s` with the member on one core; the figure is the median write latency at 25,000/s.
To yield is to call `runtime.Gosched` after a read from the socket. Most cells are one run per connection count.

| Variant | Retries | Steady, s |
|---|---|--:|
| Unchanged | No recovery | 0.6–1.0 |
| A second mutex, so that one client request at a time waits for the consensus mutex | No recovery | |
| Readers wait while over 128 goroutines are runnable (at 8,000/s) | Completes 7,000–8,800/s but refuses nothing, so all of it is late | |
| Each reader yields after 32 KB | Recovers with 30 connections, not with 3 or 300 | |
| All readers yield together after 512 calls | Recovers with 1 to 300 | 9.2–10.5 |
| Only when 2,048 or 4,096 goroutines have not started yet | No recovery in five of eight runs | 0.7–0.9 |
| No yield; an overloaded member refuses what exceeds 512 writes per pass through the run queue | Completes nothing for over 10 s, then recovers | 1.9 |
| Together after 4,096 admitted calls | Recovers with 30 and 300, not with 1,000 | 0.9–1.0 |
| Together after 1,024 admitted or 8,192 calls; a breaker that opened during the yield starts again | Recovers with 30 and 1,000 | 4.2 |
| **Together after 2,048 admitted or 16,384 calls; an overloaded member then refuses writes for as long as the yield took** | Recovers with 3 to 1,000 | 0.2–1.8 |

The yield after 512 calls was nearly committed, until the steady test showed that it moves the queue into the sockets. The proposal queue then stays short and refuses
little. Hence the last rule, which gives refusals about half of the time while the readers have a backlog. Counting unstarted goroutines probably failed because the count
had to be reset at each yield, as some calls never reach a handler, and each reset raised the effective limit. The second mutex was in the chosen variant at first (commit `2d8bea7`).
Three alternating runs on two cores and three on eight showed no difference without it.

With three connections, as few as an API server may use, 90,000 goroutines waited for their requests: HTTP/2 flow control holds back data but not headers. Refusing such calls beyond 16,384
lowered the peak memory from 1.8 to 0.84 GB, and the time to recover from over 35 s to about 20. Each connection keeps 1,024, so that one stalled client cannot exclude the others.

### Result

Three runs of each, side by side; `8fa0d1e` ran once with 300 connections:

| | `8fa0d1e` | Chosen |
|---|---|---|
| Retries, 30 connections: all 6,000 writes/s are timely again after | Not in 40 s | 20–25 s |
| The same with 300 connections | Not in 40 s | 25–40 s |
| Peak resident memory | 1.5–2.8 GB | 0.70–0.85 GB |
| Steady: write p50 at 25,000/s | 0.67–0.95 s | 0.24–0.66 s |
| Write p99 | 1.9–2.6 s | 2.3–3.9 s |
| Delivery p99 | 5.1–7.7 s | 4.5–10.0 s |

The price is a longer tail in a steady overload of one core. The original reproduction, at 8,000 writes/s, recovered after 30 s. One member on eight cores at 24,000 writes/s recovered in
10 to 15 s. Three members on four cores recovered in about 15 s with either version.

At full size, five members then completed 45,000 to 53,000 of 80,000 writes/s, against 53,000 to 58,000 before on other hosts. Three alternating runs with 200,000 objects
did not confirm a loss: 49,000 to 55,000 against 46,000 to 59,000. They did show 1 to 5 refusals several seconds after the overload, because even a yield of microseconds
opened the breaker. Yields under 5 ms no longer do. Three more runs had no such refusal, and the retry test recovered in 20 to 30 s with 3 to 1,000 connections.
