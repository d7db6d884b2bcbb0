# Background work and tail latency

Five members share one disk in the test setup, and a write waits for three of their log syncs. Three targets were missed
by their p99, and background disk work was the suspect in each. It was the cause in only one.

## Method

A temporary build logged the start and duration of every proposal, log sync, apply run, flush, checkpoint, job step and
garbage collection. `perf record -k CLOCK_MONOTONIC -a -e block:block_rq_issue -e block:block_rq_complete` added every
device request on the same clock. Proposals slower than 7 ms were merged into episodes, and each episode was listed with
the events that overlapped it. "Proposal" latency is measured inside the server.

The host is a 32-core virtual machine with ext4 (no journal, mounted with `discard`) on one virtio queue. A small request
takes 0.09 ms, a write about 1 ms per MiB, and requests do not overtake each other. A log sync is a write, in one of four
cases an inode write, and a flush, so it can queue three times.

## The storm's p99 is not the disk

storm, 2 million objects, 8,000 writes/s, 20 s, with other programs on the host:

| Proposals that overlap | Share | Their p99, ms | p99 of the others, ms |
|---|--:|--:|--:|
| A flush of the segment log | 11.6% | 10.5 | 10.0 |
| A checkpoint | 1.7% | 12.5 | 10.0 |
| The recycling of a log file | 0.2% | 7.9 | 10.0 |
| Any device request above 1.5 ms | 0.9% | 10.1 | 10.0 |
| The last 70 ms of a member's garbage collection | 10.5% | 14.5 | 9.0 |

The device answered the log's writes with a p99 of 0.34 ms, while the goroutine saw 3.9 ms for write and sync: it was
waiting for a core. So `sync_file_range`, rarer checkpoints and staggered members were not built. No index file was written
in this step; in the runs below, proposals during one were no slower than the others.

## storm-encrypted with expiry

200,000 objects, a window of 10 s, 30 s: the p99 was 5 ms before expiry began and 8 to 89 ms a second afterwards. Three
things coincided with the large episodes.

**Discards.** Closing a removed file frees its blocks, and the kernel discards them in the same call. 16 MiB occupied the
device for 4 ms, sometimes 13. Members expire the same file at the same moment, so every expired file cost an episode of 20
to 50 ms. This is very likely the stall that [segment-expiry.md](segment-expiry.md) could not explain.

| Option | Result |
|---|---|
| Recycle data files, as the log does | Not built. Old bytes would survive a purge, and files differ in size and are hard-linked by transfers |
| Truncate in steps of `Maintain` | Not built. It withholds space while the same goroutine may wait for space, and covers only the engine |
| Truncate by 2 MiB inside `Close`, back to back (commit `9ed62ce`) | A discard took 0.9 ms instead of 1.6, but five members still saturated the device. Proposals meanwhile had a p99 of 21.6 ms, against 20.7 without |
| **Truncate by 2 MiB every 20 ms, in the background** | See the table below. A backlog shortens the pauses, so space returns at any rate of removal |

`vfs.OS.Remove` removes through an open handle, so the log, index files and replaced snapshots gain too. Truncation must not
reach a backup program or an older view that still reads the file. A link count of zero and a write lease, which the kernel
grants only to the sole handle, prove that there is none.

**Aligned garbage collections.** Each member allocated the 16 MiB buffer of its next log file at the same log position. That
allocation usually crossed the collector's trigger, so all five cycles ended within 100 ms of each other, second after second.
A majority hides one member's collection, but not five. Buffers are now reused once no file set can reach them: 5 allocations
in 31 s instead of 131. The first design kept a buffer on each replaced file set, where a pinned snapshot would have retained
16 MiB per second; a list of two bounds it.

**Other programs.** The three worst episodes, of 30 to 100 ms, were 5 s apart and coincided with 356 MB of kernel writeback that
belonged to a compiler's cache. Run `sync` before a measurement.

Each change by itself, at `236ee66` on an otherwise idle host, in three alternating rounds of
`revbench run storm-encrypted --objects 100000 --warmup 6s --duration 11s --lease-ttl 10s --list-interval 0 --server-flag=--history-retention=6s`:

| Variant | Delivery p99, ms | Worst second, ms | Memory per node, MB |
|---|---|---|---|
| As shipped | 11.5, 8.7, 7.9 | 15, 11, 11 | 436, 418, 432 |
| Files freed at once | 9.5, 16.1, 22.5 | 11, 51, 54 | 431, 431, 427 |
| Buffers not reused | 8.2, 8.4, 8.4 | 10, 10, 11 | 457, 503, 480 |

In the first round the virtual processors waited 34 s for the host's. Paced truncation is the gain. The guess that buffer reuse
would lower the p99 was not confirmed at this size; it stays for the memory. With 2 million objects and a window of 30 s, one
step of 10 s had a delivery p99 of 10.0 ms and a worst second of 13.6 ms. The 30 s before it had 10.8 ms, and one stall of 124 ms
that was not traced.

**What remains.** Two runs of 45 s at full size, with execution traces of the leader and one follower and the device's counters every 100 ms:

| Run | Delivery p99, ms | Worst second, ms | Stalls |
|---|--:|--:|---|
| Beside a test suite | 32.8 | 156 | Log syncs of 20 to 50 ms on both members, every 5.1 s, each with 30 to 70 MB of extra writes. That is the kernel's periodic writeback, and it vanished with the test suite |
| Alone | 14.6 | 90 | No system call or pause of over 17 ms on either member. The worst second is the one in which the relist starts |

The steady p99 is the shared disk: five members write 350 MB/s and discard 175 MB/s, the device has a flush in progress two thirds of the time, and single syncs take 10 ms. The stall of 80 ms at the start of the relist is in neither trace, so it is in the load generator or in the three other members at once. We did not find which.

## A member returns

| Cause | Evidence | Change |
|---|---|---|
| It served too early | It served once its own first proposal was applied. The entries that arrived meanwhile were still queued, and only its clients waited, up to 280 ms | It repeats a read barrier until that takes 20 ms or stops getting faster. A fixed limit alone would never admit a member behind a slow link |
| The first 8 MiB of its backlog | The leader held its mutex for 20 ms, and 2 to 3 ms for later bursts. `append` regrew the peer's queue in steps of a quarter | A burst continues in a new buffer. |
| Probes during a transfer | Raft probes after every heartbeat response, and reads cause 400 of those a second. Each probe to an empty member carried 256 KiB, and the leader's callers waited up to 17 ms | Such a probe carries one entry |
| Errors in the mixed workloads | All were point reads that the member refused as Unavailable while catching up. clientv3 repeats those on another member | revbench now does too |

The transfer's own changes are in [snapshot-transfer.md](snapshot-transfer.md).

At `236ee66` on an otherwise idle host, one run each. The changes were not measured one at a time there. Before them, the first
row's scenario with 100,000 objects had a write p99 of 148 ms against 8.4.

| `revbench scenario` | Serving after, s | Write p99, ms | Before the fault, ms | The same two with an in-flight limit of 2 MiB |
|---|--:|--:|--:|--:|
| `return-late`, 50,000 objects, 12 s absent | 2.1 | 10.8 | 5.9 | 7.7, 6.3 |
| `return-empty`, storm-encrypted, 200,000 objects | 1.6 | 12.5 | 14.3 | 8.7, 7.2 |
| `return-late`, 2 million objects, 25 s absent | 3.2 | 12.3 | 9.5 | |
| `return-empty`, 2 million objects | 2.8 | 9.5 | 6.3 | |
| `return-empty`, storm-encrypted, 2 million objects, expiring | 17.1 | **112.6** | 10.2 | |

The smaller in-flight limit shortens the leader's bursts further. It was rejected because the same limit decides how long a
follower with a stalled disk stays current: 0.1 s of storm-encrypted instead of 0.5 s.

The last row misses the target, and that run has no trace. It moves 5.5 GB to a disk on which four members write about 300 MB/s,
together close to the 800 MB/s that such a disk sustains, so saturation is the likely cause. A traced run with 1.2 million objects
on another host did not reproduce it: 20.0 ms against 21.5 before, with a device p99 of 1.5 ms for the log's writes. Pausing the
transfer when its syncs get slow is the next thing to try. An absence of a real 20 minutes was not measured on one host.

## Purge

A purge ran ordinary expiry without pauses. File by file, every version that outlived its own file was decoded and encoded
against the dictionary, although a later purged file superseded it. The 20% rule then rewrote the packed files again and again,
and a last pass encoded everything for a new dictionary. Encoding took 80% of the time.

A purge now expires all its files in one job. It encodes only the versions that are live at the purge revision, once, on up
to four cores, against a dictionary that is sampled from its first output. It cannot commit in between, because a dropped
version may be the base of a delta that has not expired yet. So the job ends early if its raw input reaches half of the free
space, and at 12 million records, whose addresses take 96 MiB. On a full disk it degrades to one file at a time.

The engine alone, with the load generator's values, on a host with a load average of 20 to 70; one run each:

| Keys, purged updates | Version | Seconds | CPU seconds | Written, MB |
|---|---|--:|--:|--:|
| 400,000, 1.9 million, in tmpfs | File by file | 48 | 46 | 4,079 |
| | One job | 22 | 20 | 315 |
| 2 million, 9.6 million, on the disk | One job | 43 | 96 | 1,362 |

The second row ran at idle priority and got one core. Of its CPU time, 87% decodes and encodes each live version once.

The first version took the dictionary of the first file, which is empty in a new store, and left 519 MB instead of 297.
Ordinary expiry still takes one file at a time, because that keeps the members' packed files identical.
