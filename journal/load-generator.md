# The load generator

## Problem

The generator shares 32 cores with five nodes, and must offer 40,000 writes/s and verify 400,000 deliveries/s. An
ordinary grpc-go generator had cost 250 µs per write at 30,000/s, or 10 cores at the target. It must also verify runs of
75 minutes in bounded memory, across node failures, and across 300 machines that cannot talk to each other.

Unless stated, the figures below are from a 32-core virtual machine that other work kept at a load average of 10 to 55.
They rank options; they are not latency results.

## Cost per write

I did not build a grpc-go version: the 250 µs were known, and grpc-go needs several goroutine handoffs per call.

| Step | Load | µs per write | What the profile showed next |
|---|---|--:|---|
| Own HTTP/2 client, in-place decoding, one reader goroutine per connection | etcd, 4,000/s | 856 | 53% in the Go scheduler, 31% in futex alone; decoding and verifying 2% |
| Readers as `iter.Pull` coroutines on 5 epoll loops, polling at most every 100 µs | same | 483 | |
| The same, at most every 200 µs | same | 480 | No gain, so 100 µs stays |
| 2 loops, 100 µs | same | 365 | 48% in system calls, and a ping answered for every write |
| 4 loops, `GOGC=400` | revstore, overloaded, 20,000 and 40,000/s | 83, 167 | 12% in generating values, nearly all page faults on fresh heap |
| Recycled value buffers and request messages, default `GOGC` | one revstore node, 20,000 and 40,000/s | 147, 141 | 43% in system calls; generating values is out of the top 20 |

The last two rows are not comparable with each other: an overloaded server coalesces its responses, which makes reading
cheap. On an otherwise idle host, with five nodes at full size, the final form took 473, 321, 241, 202 and 156 µs per
write at 2,000, 4,000, 8,000, 12,000 and 16,000 writes/s (medians of three runs), which is 0.9 to 2.5 cores.

Wrong guesses:

- I expected copying and hashing to matter. Checksumming all received bytes is 1% of the profile. The cost is thread
  wake-ups and system calls: about 7 µs per read and 30 to 50 µs per write, which includes waking the server.
- I expected one goroutine per connection to be cheap enough. Each arrival woke a thread through the scheduler. The
  coroutines keep the blocking style that `crypto/tls` and the HTTP/2 framer need, without that. The socket has to be
  taken out of the runtime's poller, or that wakes a thread anyway. Commit `a65a05a` holds the goroutine version.
- Raising `GOGC` made the heap touch more fresh pages, which are very expensive in a virtual machine.

What is left is one write and up to eleven reads per write. Only batching system calls (io_uring) or fewer connections
would reduce it; I tried neither.

## Starting on time

An idle Go runtime rounds short sleeps up to 1 ms, so senders call `nanosleep`. The median lag was then 0.1 ms, but its
p99 was 1.3 to 2.2 ms on the idle host up to 8,000 writes/s, and it counts as latency. Timing the wake-up alone showed
that nearly all of it precedes the send. Four senders with different settings in one process, three runs at a load
average of 54, p99 of the wake-up in ms:

| Default | Locked to a thread | 100 µs time slice | The same, at nice −10 |
|--:|--:|--:|--:|
| 9.5, 10.8, 14.3 | 7.7, 12.0, 12.0 | 6.7, 5.9, 6.3 | 2.8, 3.1, 2.8 |

So it is time in the kernel's run queue. I kept the short time slice. Nice needs root, and would make results depend on
who runs them.

## A second profile

Problem: at 40,000 writes/s the generator used as much CPU as a node, and its lag counts in every latency. `perf` with five
nodes, as a share of the generator's samples:

| Cost | 8,000/s (300 µs a write) | 32,000/s (135 µs) |
|---|--:|--:|
| `read`, of which sending the TCP acknowledgement | 21%, 11% | 18%, 8% |
| `write`, which includes the server's receive path and wake-up | 11% | 17% |
| `nanosleep` and `epoll_wait` | 21% | 14% |
| The runtime's monitor thread | 5% | 3% |
| Decoding and verifying events | 4% | 5% |

More than half is in system calls that the workload prescribes: 800 connections, one request per write and ten deliveries.
Separate runs of the variants differed more with the host's other load than with each other (lag p99 of 0.3 and 0.7 ms
for the same code). So one run on 22 cores switched the variant every second. Medians of 12 seconds at 8,000 writes/s / 9 at 24,000:

| Variant | Lag p50, µs | Lag p99, ms | Delivery p50, ms | CPU per write, µs | Decision |
|---|--:|--:|--:|--:|---|
| Unchanged | 173 / 159 | 1.2 / 3.3 | 3.3 / 14.6 | 283 / 131 | |
| Timer slack of 1 µs for the senders | 133 / 119 | 1.2 / 3.6 | 3.2 / 15.1 | 288 / 136 | **Kept** |
| No pause between polls | 167 / 159 | 1.1 / 3.1 | 3.1 / 16.9 | 261 / 132 | **Kept**: less code, and the pause could only add to a measured latency |
| A pause of 250 µs instead of 100 | 171 / 163 | 1.0 / 3.3 | 3.3 / 17.4 | 277 / 131 | No gain |
| Raw system calls, so that the monitor thread sleeps | 171 / 163 | 1.2 / 3.8 | 3.2 / 17.4 | 272 / 131 | Too little for blocking a processor |
| One sender per 16,000 writes/s instead of 5,000 | 171 / 543 | 1.3 / 11.5 | 2.9 / 14.3 | 264 / 119 | Late when the host is busy |

Three variants ran only in the separate runs, twice each at 8,000 writes/s. A sender that spins cut the median lag to 45 µs but
not its p99 (1.2 and 1.5 ms), for 50 µs more CPU a write. A short time slice for the poll loops gained nothing. Two poll
loops instead of four saved 20 to 25% of the CPU; they were rejected because reading is 2.2 cores of work at 40,000 writes/s.

The gain is small: 40 µs of lag, and up to 8% of the CPU at 8,000 writes/s. The lag's tail did not respond to any setting. It
follows the host's load, from 0.3 to 3.8 ms, so it is run-queue and hypervisor delay, which the nodes suffer too.

The generator's garbage collector is not the cause of the p99. At full size it runs about every 15 s at 8,000 writes/s and
every 8 s at 32,000. A cycle marks for 9 to 41 ms and pauses for about 1 ms, so it overlaps about 0.2% of the writes. It can
show in the p99.9.

A rehearsal found a delivery p99 of 12 ms, against 4.7 ms at best, in steps long after a node was killed, while the slowest
write took 12 ms. All streams of that node had moved to the next endpoint, and twice the usual streams exceed the rate
above which a member coalesces sends for up to 10 ms. They now spread over the surviving nodes.

## Toward 100,000 writes a second

A third profile, at 30,000 writes/s with five nodes, put a write at 115 µs: 24 in `read`, 21 in `write`, 8 in `nanosleep` and
`epoll_wait`, 12 in building, encoding and decoding generated protobuf messages, 3 in HPACK's table search, and 6 in decoding and
verifying ten events. The readers had 52 µs of it, so the four poll loops of a 32-core host would saturate near 80,000 writes/s.

The Txn is now encoded and its response decoded field by field, a header block that consists of indexes is reused, and DATA frames
are verified in the read buffer. The poll loops follow the highest rate of the run, one per 10,000 writes/s, so that runs at low rates
keep their cost.

Alternating runs could not show the gain: the old code took 96 to 124 µs and the new 85 to 110, following the host's other load.
Two generators at once, against the same three nodes at 20,000 writes/s each, did: 142, 119 and 104 µs before, and 130, 109 and 94 µs
after. That is 9%; the three changes were not measured apart. I had expected 15 to 20%. The profile is now flat apart from system calls
(44%), and its next entries are copies, locks and map lookups, which suggests that cache misses on 800 connections had been
attributed to the protobuf code.

With five members on a host that other work shared, one run offered 100,000 writes/s, of which 83,700 completed and verified. The
generator took 85 µs per write, or 7 cores, and its lag had a p99 of 6 ms; in the step before, at 80,000/s, that was 47 ms. So it fits, but
whether it stays on time at that rate remains to be seen on an idle host. Reading alone has headroom: broadcast at 3,000 writes/s, which is
1.5 million deliveries and 3.2 GB a second, took 3.5 cores at a delivery p99 of 11 ms.

Rejected without a trial: sending the writes that are due together on one connection. It would save system calls on both sides, and so
measure an easier workload.

The preload is not the generator's cost. Of all samples during a preload of 300,000 objects (10 s), 5% were the generator's and 95% the
five members', and 44% were in the dictionary encoding of the new values. Later runs reuse the objects instead.

## A fourth profile

At capacity the generator takes 6.5 of the host's cores. `perf` at 20,000 writes/s gave 22% to `read` (10% to the acknowledgements that it sends),
19% to `write`, 11% to `nanosleep`, 4% to the runtime's monitor thread and 6% to decoding and verifying events. One run at 32,000 writes/s on
20 cores switched the variant every second; medians of eight seconds:

| Variant | CPU per write, µs | Lag p50, ms | Decision |
|---|--:|--:|---|
| Unchanged | 118 | 0.11 | |
| Senders sleep at least 500 µs | 112 | 0.35 | **Kept** above 10,000 writes/s, growing to 1 ms at 60,000. The lag counts as latency |
| `TCP_QUICKACK` off, for fewer acknowledgements | 120 | 0.11 | No gain |
| A request is framed in one pooled buffer, without the framer's copy | 119 | 0.10 | No gain |
| A poll loop with under 16 ready sockets waits 300 µs | 120 | 0.11 | No gain |

Writing outside a connection's mutex was meant to keep a preempted sender from blocking the others. In an overload the lag's p99 was 35 and 639 ms with it and
78 and 51 ms without, and the mutex profile showed only 2% of the senders' time there. It was dropped. So the generator stays at about 100 µs a write;
only a separate machine takes that from the members. They already get equal shares of the host through `GOMAXPROCS`, as etcd does, which
[lowered the p99 near capacity by a third to a half](processor-limit.md#fewer-processors).

## Proxies on many machines

A share must not start before every proxy has loaded its ranges, or the loads would be measured. That takes 0.4 s for one resource and
4 s for everything at 100,000 objects, and grows with the data, so a fixed start time either wastes hundreds of machines or loses the run.

| Question | Chosen | Rejected |
|---|---|---|
| When is a proxy warm? | It reports no pending load and holds as many keys as the members count in its ranges | No pending load alone: that is also true just before the first load |
| What if the ranges do not fit? | Run, and name the proxy in the result | Failing: a proxy without a copy is a valid configuration |
| When do the shares start? | At the time that the last one to arrive at a barrier proposes. A share waits at most 2 s for it, whatever its clock says, and a late one starts late | Failing a late share, as a fixed start time does. Latencies use one clock, so a shifted schedule only blurs the steps' edges |
| How are bytes from members counted? | At the socket, by the generator or by a metric of the proxy | The proxy's count of event bytes, which omits framing, TLS and heartbeats |

A rehearsal with 100 shares and 100 proxies on one host verified. Members sent about 150 bytes per delivered event of 2,770 raw bytes; on
the trace, with 10 proxies, 279 of 5,196. In both layouts the five streams of a resource share one proxy, which alone accounts for a factor
of about 1.7.

grpc-go advertises every registered compressor on every call, and its gzip package registers itself when imported. `AcceptCompressors`
cannot express an empty list. So revbench registers its own wrapper of the same library only for `--gzip`, and a test checks the header
of both clients.

## Emulated links

`tc netem` in network namespaces is more faithful, but needs root. A relay in user space needs none, and also gives tests a partition.
A plain relay would hide the backlog from the sender, because the kernel grows a receive buffer to megabytes, and the server decides from
its backlog. So the relay fixes its receive buffers at 32 KiB and stops reading while the link's queue is full. A virtual clock per
direction keeps the rate exact although timers are not: a saturated link of 400 Mbit/s carried 49.9 MB/s.

## Hot keys

With a Zipf exponent of 1.1 the hottest key draws 6% of all writes, or 2,400/s at the target. A compare-and-swap chain at
3 ms per round trip carries 330/s.

| Option | Why not |
|---|---|
| Queue behind the write in flight | The queue grows without bound, and p99 measures the generator |
| Send with the last known revision | Most writes to hot keys fail, cause no event, and lower the real rate |
| Predict the next revision, or drop the compare | Not possible with a global revision; not what Kubernetes sends |
| **Draw another key** | Chosen. It is what a controller's work queue does, and every answer is known in advance |

The distribution's head is flattened to what is physically possible, more so on a slower server.

## Verification

Keeping the events, or a version per key and stream, does not scale: broadcast would need 500 × 2 million entries. Instead
each value carries a checksum over its key and version, and the hash of the version that it replaces, so one event can be
checked alone, `prev_kv` included. Completeness is a sum of event hashes, which also adds up across machines. The hash of
the replaced version lets a stream maintain the hash of the whole keyspace, against which lists are checked.

I first planned digests per revision interval in the result files. A barrier through the store at the start and the end
gives all shares the same revisions, so one digest per stream suffices, and a file is 120 KB for 30 minutes (synthetic
latencies; 36 MB for 300). Interval digests remain inside a process, where they locate a fault early.

A write with an unknown outcome is sent again: the compare lets one attempt apply, and the failure branch returns the
revision. A delayed attempt of a create [can succeed after the delete](real-machines.md#a-create-that-was-applied-late), which this design first overlooked. One gap remains: a delete's
revision is compared between streams but not with its Txn. The fault mode checks that.

Tests put a proxy before a real server and plant 17 kinds of wrong answer, one per run. Each fails the run, while losing
every fifth response does not.

## Clocks

Estimating offsets between machines assumes symmetric delays, and its error is as large as the latencies of interest. A
share therefore times only its own writes. Objects and streams are both dealt round-robin, so a share watches the resource
that it writes, and with 300 shares it times a third of that stream. The five streams on everything are half of all
deliveries but have few samples, each with weight 300: p99.9 and the worst second are coarser than in one process.

A rehearsal with 300 processes on one host found two bugs. Leases rotated only from the start time, so they had expired by
then; and the longest stall was merged per second, where a share without a write reported 0.

## Values

The generator was calibrated against the figures published with the Kubernetes trace, not against a new measurement: I had
overwritten my only copy of the trace by passing its path to `go test -trace`, which is an output flag. The methods differ a
little: the dictionary is trained by klauspost/compress here, and deltas come from `internal/delta`. The later comparison on
the trace itself, which lengthened every change by 4 bytes, is in [value-encoding.md](value-encoding.md).

| Measure | Trace | First version | Final |
|---|--:|--:|--:|
| Mean size, bytes | 4,215 per put, 1,702 per live object | 2,048 | 2,048 |
| Ratio: zstd of each value | 2.5 | 2.61 | 2.42 |
| Ratio: with a 64 KiB dictionary | 5.7 (live objects: 4.6) | 3.16 (untrained) | 3.49 |
| Ratio: 64 KiB blocks in key order | 7.7 | 3.88 | 4.20 |
| Ratio: 256 KiB blocks in random order | 5.5 | 3.47 | 3.72 |
| Delta against the previous version: mean / median / p90, bytes | 151 / 61 / 364 | 119 / 70 / – | 158 / 62 / 595 |
| Deltas in zstd blocks, bytes per update | 130, full versions included | 119 | 131 |

The first version compressed better than the trace by three measures. The final one is no better by any, and a unit test
keeps it so. It is clearly worse with a dictionary and in key order, so disk figures from storm are pessimistic.

## The campaign

Three runs of every target had to fit in 50 minutes on two machines. A preload takes 45 s and an hour of history 200 s, so the
scenarios share one of each, and a catch-up starts at a digest checkpoint in the middle of the run instead of at its start.
The price: one failure loses the whole run, and each fault leaves the streams less evenly spread, so the faults come last.

- etcd's latency had been overstated. In its first 10 s after a preload its p99 at 2,000 writes/s was 352 ms, and 23 ms in the
  next 4 s. It now gets 20 s. Its broadcast capacity is 2,000 writes/s; a run on a contended host had not held 1,500.
- Small stores understate a failover: writes stalled for 41 to 64 ms with 100,000 objects, and for 206 to 243 ms with a full window.
  Clients of a killed follower also wait about 220 ms, so the kernel probably frees a process's memory and mappings before
  it closes the sockets. That was not traced.
- The host's contention decided T1 and T2: p99 11.3 ms and 32,000 writes/s in the round in which the virtual processors waited
  378 s, against 5.1 to 5.9 ms and 40,000 writes/s at 30 to 40 s. The contended round is reported, not repeated.

## Fault mode

Unknown outcomes make porcupine's search explode. Here every value is unique, so the event log says whether and at which
revision such a write applied, and the model includes revisions, which prunes the search. Clients move to fresh keys every
4,000 operations. A peer proxy knows only the receiver of a connection, so it finds the sender through the proc file
system, which works for both servers and under TLS.

| Server | Result |
|---|---|
| etcd 3.7.4, faults that keep the disk, 30 s | Passes |
| etcd 3.7.4, `rollback-in-quorum` | Loses acknowledged writes in the first round: revision 322 follows 615. All six checks fail |
| revstore, all faults, mutual TLS, `WatchBatches`, 60 s | Passes |
| revstore built without ReadIndex | Linearizability, revision order and the background load's reads fail |
| revstore built to vote after a rollback | The background load gets revision 436 after 609 |

## The model in detail

| Kind in `large-cluster` | Objects | Writes/s | Bytes | Writes |
|---|--:|--:|--:|---|
| Node Leases | 130,000 | 13,000 | 573 | Updates |
| Nodes | 130,000 | 433 | 8,829 | Updates |
| Pods | 1 million | 9,000 | 7,896 to 10,707 | Eight puts, each beside a linearizable Get, and a delete; then a new key |
| Events | 5 million | 5,000 | 652 | Creates with a lease of 1,000 s. They are not watched, and the preloaded ones do not expire |
| 54 other resources | 4 million | 1,500 | 4,000 | Updates |

There are six API servers. The first lists all Pods every 5 minutes. That interval and the lease shrink with `--objects`.
The result also has the latency of the Node Lease writes alone.

| Answer | Check |
|---|---|
| Txn | It succeeds, with a revision above every revision acknowledged before it was sent |
| Point read, failed compare | It returns exactly the last acknowledged version |
| Event | Revision order, no split revision, the key's range, the value's checksum, and the exact `prev_kv`. No event follows a progress notification that covered it |
| Stream | Its digest equals that of the acknowledged writes at the end, and that of the other streams of its range every 4,096 revisions. A stream that catches up is also compared at its last event |
| List | Key order, `count`, `more` and checksums; the content equals the initial objects plus the events up to its revision |

A create's compare holds again once the key is deleted, so each of its attempts with an unknown outcome may be applied
then, once. revbench expects their events, and creates such keys at the end, so that no attempt follows. Verification
takes 40 bytes per object, 130 KB per connection and about 20 KB per second of the run.

In the fault mode, a delete also puts a marker key, so that the event log identifies it even if its key was absent.

| Check | Requirement |
|---|---|
| durability | The event log, replayed at the end, has each acknowledged write once at its revision, and nothing that was not sent |
| linearizability | Each key's operations have a legal order (porcupine) |
| revision order | No answer has a lower revision than one that was received before its request |
| revision sequence | Every node delivers the same gap-free revisions of the whole store, both live and when replayed |
| watch | Every stream equals the log, across reconnections and from past revisions; progress never precedes an event |
| range read | Past and serializable reads on every node equal the log at their revision |
