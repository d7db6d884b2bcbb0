# Lists, large responses and extreme data shapes

All figures are from a shared 32-core virtual machine at a load average between 10 and 100. Wall times there vary by a
third between runs, so differences below that are marked as not measurable. Only figures marked "idle" are from an idle machine.

## Paged lists

### Problem

Two million objects at 500 a page are 4,000 requests in sequence, each with 1.1 MB. Ten seconds leave 2.5 ms a page,
including the client's share. So the latency of one page decides, not throughput: the same server sends a RangeStream at
2.3 µs a key, and pages at 5 µs.

A CPU profile of the server refuted our guesses. Allocation, first-touch page faults and the count were expected to
matter. Allocation was 4% and the count under 1%, since responses already go to pooled buffers and counts come from the
index. The rest:

| Share of server CPU | Cause |
|---|---|
| 36% | Applying deltas. The largest part is the first load of each copy from a dictionary: cache misses, not arithmetic |
| 14% | Decoding records. Over half is the load of the first byte, because neighboring keys have records anywhere in the files |
| 14% | gRPC's writer and its system calls |
| 7% | Copying each value from the workers' arena to the response, serially, after all workers had finished |

Before any of that, each page waited for a read index.

### Changes

| Change | Its own gain |
|---|---|
| Read a page at an applied revision while the read index is confirmed, and set the header's revision afterwards | Five nodes during a storm: the scan takes 0.98 ms and the read index 1.02 ms (0.81 beside a serial scan), and the handler 1.19 ms instead of their sum. About 0.6 ms of 3.3 |
| Copy the first results to the response while workers load the later ones | Best of three runs 6.85 to 6.54 µs a key; the worst runs were 8.3 and 10.0. Not measurable |
| Touch the next 16 records before decoding them, so that their cache misses overlap | Record stalls fell from 11% to 9% of a list's CPU. A range delete, which loads no values, went from 1.65 and 2.14 s to 1.28 and 1.62 s |
| Scan without values on one goroutine | Same wall time as with eight (1.28 and 1.62 s against 1.27 and 1.92 s in that delete), on one core |
| Concurrent scans divide the cores, and at most half the cores' worth of large reads run at once | Longest write beside 100 concurrent pages of 10,000 keys: 413 ms before, 6 ms after. The load average also fell from about 50 to 15, so this overstates it |

### Rejected

| Option | Reason |
|---|---|
| Other worker counts | Drawn at random for each page of one run, the handler took 2.60 ms with 1 worker, 1.29 with 4, 1.19 with 8 and 1.24 with 16. It stays at 8 |
| A gRPC write buffer of 256 KiB | Best run 6.54 against 6.36 µs a key. It had failed once before |
| No read index for a page at an explicit revision | The keys would be right, but the header's revision could precede an acknowledged write, and a member without a majority would answer |
| Computing the next page before it is requested | Not built. clientv3 sends each page to the next endpoint, so with five endpoints four of five predictions are wasted. It would help a client with one endpoint. [Built later](#prefetching-pages) |
| Decoding in address order, so that each worker uses one dictionary | Not built. It conflicts with visiting results while later ones load, and we could not tell how many of the misses are due to the loaded host |

### First result

`revbench scenario list history --server revstore --repeat 2 --duration 4s`: five nodes, 2 million objects, during a
storm of 8,000 writes/s, load average 17 to 31.

| Measure | Result | Target |
|---|---|---|
| List at the current revision | 11.2 and 10.8 s | 10 s: missed |
| List at a past revision | 10.5 and 11.0 s | 10 s: missed |
| Delivery p99 during the four lists | 7.2, 6.5, 57 and 6.0 ms; 11.3 and 7.3 ms without a list. We did not find the cause of the 57 | 20 ms |
| History of a key, read at a time, restore of a key: p99 | 5.2, 6.1 and 9.7 ms | 10, 10 and 20 ms |
| Restore of 10,000 keys | 0.26 s, during which writes stalled for 126 ms | 2 s |

Of the 2.7 ms of a page, 1.2 are in the handler, where the read index alone takes 0.8 to 1.0. The other 1.5 are gRPC's
transfer, which cannot start before the message is complete, and the client. Plain clientv3 decodes every key into its own
objects: against one node it takes 7.0 s per million keys in pages, and 2.7 s through RangeStream (`test/shapes`, load
average 15). We did not run etcd beside these.

### Where the time of a page goes

The first result blamed the read index. Timestamps in both processes, with variants drawn at random for each page, corrected that. Five members
during the storm, 200,000 objects, means of 1,500 pages in µs, while nothing else ran, with the larger write buffer that was later rejected:

| Stage | µs | Limit |
|---|--:|---|
| The request, until the handler starts | 200 | Two thread wake-ups |
| Handler | 930 | The longer of the next two |
| - Read index | 650 on a follower, 420 on the leader | Four network hops, or two |
| - Scan: index, count, decoding on 8 workers, copy to the response | 880 | Waking workers, cold caches, and one core that reads 1.1 MB from the others' caches |
| Until the client has the first byte | 250 | Two wake-ups |
| Transfer of 1.1 MB | 560 | Five copies, at least two of them between cores |
| The client parses and verifies | 270 | Cache misses: parsing alone takes 190 |
| Total | 2,210 | 8.8 s for 2 million objects |

The index walk and the count are under 1% of the scan's CPU, and there is no disk read. One core with warm caches scans a page in 0.96 ms; in the
cluster, where a member gets every fifth page on any core, one worker takes 2.1 ms, four take 1.2 and eight 1.0.

**Roofline.** With a scan that costs nothing, the read index and the stages outside the handler leave 1.93 ms, or 7.7 s. So the server's code can gain at
most 13%. A page waits for over a dozen thread wake-ups, and their latency varies more than that between hosts and with other load.

| Change | Its own gain per page | Kept |
|---|---|---|
| The handler requests the read index, and a new goroutine scans. Before, the request waited behind the scan's workers | 0.3 to 0.5 ms of the read index and 0.2 to 0.3 of the handler on a loaded host (measured as a yield before the scan). Little on an idle one | Yes |
| The generator reuses its page buffer | 0.03 to 0.18 ms of the transfer in three pairs; the fourth was disturbed and 0.12 worse | Yes |
| No read index | 0.07 ms without other load. It would also break P5, and the header's revision | No |
| Reading the next page ahead | At most 0.28 ms, the difference to the read index, and only for a client with one endpoint | [Built later](#prefetching-pages) |
| The response refers to the workers' memory instead of copying it | 0.35 to 0.45 ms of the scan, but 0.13 to 0.23 of the whole call, since gRPC's writer then takes the cache misses. This prototype pinned one buffer; a real one must pass the buffers' ownership from the engine to gRPC and account for them | No, but the best remaining step |
| A gRPC write buffer of 256 KiB | 0.03 to 0.3 ms in three idle runs; on another host, 128 and 256 KiB were 0.3 ms worse. A blocked connection would hold it | No |
| Response buffers that are not zeroed; a separate arena per worker; 14 workers; larger claims; touching 768 bytes of a record; prefetching dictionary lines, also in assembly | Each at most 0.07 ms of the scan | No |
| The generator verifies values while it waits for the next page | 0.05 ms, because it must still parse the page to find its last key | No |

### Result

`revbench scenario list history`, five members during a storm of 8,000 writes/s. Commit 5eb274d and the new code ran alternately on an idle host, three times
with four lists each. The full-size run is one run on the shared host, with a generator lag p99 of 2 to 5 ms.

| Measure | 5eb274d, idle, 300,000 objects | New, idle, 300,000 objects | New, shared, 2 million objects | Target |
|---|---|---|---|---|
| Time per page; per 2 million objects | 3.0 to 4.8 ms; 12 to 19 s | 2.8 to 3.1 ms; 11.3 to 12.3 s | 10.9, 11.1, 11.5 and 12.8 s | 10 s: **missed** |
| History of a key, p99 | 7.9, 5.5, 5.5 ms | 6.1, 5.1, 5.9 ms | 8.4 ms | 10 ms |
| Restore of 10,000 keys | 0.29, 0.25, 0.24 s | 0.15, 0.16, 0.21 s | 0.22 s | 2 s |
| Longest write stall during it | 128, 110, 106 ms | 47, 34, 33 ms | 56 ms | |
| Write p99 of that step | 135, 107, 123 ms | 37, 23, 32 ms | 52 ms | |

Apart from one disturbed run of the old code (12 to 13 s in the other two), the list gained only 4%. The idle host is another machine than that of the table of stages. Its pages are slower, and so are its writes (delivery p99 6 ms against 4.5); we have no timestamps from it.

The history of a key was not changed. Reading 100 versions takes 1.2 ms, and at most 2.1 ms at p99; the read index takes 0.6 ms, and 4 to 5 ms at p99 on a loaded host.
So its tail follows the host's scheduling, like that of writes. We did not reproduce the 14 ms of an earlier run.

### Prefetching pages

The list still took 9.1 to 11.8 s. We had twice rejected reading ahead, because a client with five endpoints sends the next page to another member. That
overlooked that a round robin is regular: each member receives every fifth page, and the difference between the counts of two responses gives it that stride.
Once a stride has repeated, the member skips that many keys in the index and reads the page there. Only an identical request gets the result, after its own
read index, with a current header and a check for compaction. At most four pages are held, for a second each, and they are charged to the response memory.

The variants ran in turn against one cluster: five members during the storm, 200,000 objects, load average 30, about 530 pages each. Median µs per page:

| Client | No prefetch | Prefetch | Its own gain |
|---|--:|--:|--:|
| The generator, verifying a page after it is complete | 2,490 | 2,080 | 410 |
| The generator, verifying each frame as it arrives | 2,230 | 1,720 | 510 |
| The same with one endpoint | 1,920 | 1,690 | 230 |
| clientv3 in the generator's process | 3,230 | 2,900 | 330 |
| The same with one endpoint | 3,090 | 2,820 | 270 |

Verifying frames as they arrive gains 260 to 360 µs. It saves a copy of the page and the cache misses of parsing it. The checks are the same, and the next request
still waits for the complete page. This gain is the generator's, and no user sees it.

| Other variant | Median µs per page | Kept |
|---|---|---|
| Start the prefetch during the wait for the read index, not after it | 1,870 against 1,720; with one endpoint 1,730 against 1,690 | No |
| The generator reads lists on its own epoll thread | 1,890 against 1,720 | No |
| A gRPC write buffer of 128 KiB, in separate runs | 1,760 twice, against 1,890 and 1,580 | No |
| No read index, to find the limit | 1,050 against 1,720 | No. It is now the largest stage |
| The response refers to the workers' memory | Not repeated: a prefetched page's copy is off the critical path | No |

| `revbench scenario list` during the storm, load average 34 | Before | After |
|---|---|---|
| 300,000 objects, three alternating runs of two lists | 1.33 to 1.46 s | 0.93 to 1.17 s |
| 2 million objects after about 600,000 writes, one run: current and past | | 6.1 and 6.5 s |

**clientv3 does not reach 10 s.** As a separate process in that full-size run it took 14.2 s with five endpoints and 14.6 s with one, although all 7,982 prefetched
pages were used. One pair of runs at 200,000 objects even showed a loss: 1.32 to 1.49 s before, 1.39 to 1.61 s after. Taking turns against one cluster, at a load
average of 45, prefetching won all 15 pairs of lists, so we attribute that loss to the host. Means in µs:

| clientv3 | Until the response header | Transfer | Unmarshaling |
|---|--:|--:|--:|
| Five endpoints, without and with prefetch | 1,930 and 1,680 | 910 and 890 | 1,140 and 1,180 |
| One endpoint | 1,850 and 1,280 | 890 and 880 | 1,150 and 1,230 |
| Five endpoints, and 50 MiB of live heap for fewer garbage collections | 1,920 and 1,660 | 850 and 840 | 1,020 and 940 |

Unmarshaling alone costs it 4 to 5 s per 2 million objects. Large fixed flow control windows in the client changed the transfer by only 40 µs.

A client that has several endpoints and sends other calls between its pages has no constant stride, and should gain little; we did not measure one. A wrong
prediction occupies one of the four slots until it expires, so a member wastes at most four reads a second.

### Pages without the prefetch

After the prefetch was removed, the list took 10.2 to 11.3 s on an idle host. We took timestamps again, with variants drawn at random for each page: five members
with 7 processors each during the storm, 200,000 objects, 4,000 to 4,800 pages a run, load average 35 to 75. Differences of medians in the first run:

| Stage | µs |
|---|--:|
| Starting the scan's goroutine | 45 |
| Count and index walk | 115 |
| Loading and encoding: 2,200 µs of loading on 6 workers, and 350 µs of serial encoding | 705 |
| Returning to the handler. The read index, 585 µs, ran meanwhile | 40 |
| The request, and the response's first byte | 375 |
| Transfer and verification | 435 |
| Total | 1,715 |

| Change | Gain in median µs per page, for each run | Kept |
|---|---|---|
| A worker takes contiguous chunks of the arena, not one value at a time | 60 (prototype), 98 | Yes |
| Queueing a task writes only its address | 30 | Yes |
| Writes of 192 instead of 64 KiB for the remainder of a large message | 54 and 118 (176 KiB), 133 | Yes |
| The handler's goroutine writes the whole response, and does not start another after four writes | 21, 20, 26 | Yes |
| Response buffers that are not zeroed | 21, 23, 0 | No |
| 14 workers | 52, -11 | No |
| Claims of 8 tasks; polling for a claim for 40 µs before taking another; zeroing a chunk first | 15; 15; 8 | No |

A variant without any effect showed up to 30 µs, so the two small gains are not measurable alone. Together, the four took a page from 2,323 to 1,985 µs (15%, 300 pages each)
and, in their final form, from 2,668 to 2,357 µs (12%, 1,200 pages each). We discarded one run in which other load tripled the page's time. The full size, an idle host, TLS and clientv3 were not measured.
Larger writes had given mixed results with grpc-go's server. Their cost is that a connection that blocks within a large message holds a buffer of 224 instead of 96 KiB.

Separate builds, run alternately, did not confirm the gain: in six runs each, a list of 200,000 objects took 1.50 to 3.42 s before and 1.45 to 2.59 s after.
Another process was using 21 cores, and the steady runs of both builds took about 4 ms a page, so we suspect that the kernel's scheduling decided these times.
[Later measurements](page-pipeline.md) kept the larger writes and removed the chunks.

## Memory of responses

### Problem

A unary response must be complete before gRPC sends it, and stays in memory until the client has read it. The only
bound was 2 GiB for each range, and a Txn can hold 128 ranges. Nothing bounded their number.

| Option | Objection |
|---|---|
| Refuse responses above a small size | etcd answers up to 2 GiB, and kube-apiserver sends unpaged lists |
| Wait for memory as the response grows | Readers that each hold a part wait for each other, and pin a view meanwhile |
| Reserve the exact size first | The index has no value sizes, so every page would be read twice |
| **Grow without waiting; on failure free everything, wait, and read again** | Only contended or very large reads repeat work |

Responses share 512 MiB. One that needs over 64 MiB waits for a single exclusive slot, and is first measured by a pass
that keeps nothing. Eight concurrent ranges of 2.05 GiB are refused within 1.5 s at a peak of 635 MiB. The cost is that a
range above 64 MiB is decoded twice. The bound is on live memory: after a Txn with a response of 210 MB, the process kept
growing to 1.7 GiB before the next garbage collection.

We assumed that gRPC frees every buffer that it was given. It does on completion and on a stream's cancellation, but not
when the connection closes. A reservation therefore also has a cleanup function, and a request that has waited for a
second starts a garbage collection.

## Cliffs

| Shape | Before | After | Change |
|---|---|---|---|
| 100 pages of the history of one revision with a million events | 6.0 s, quadratic | 0.26 s | The page token names the last key instead of a count to skip. An address would be simpler, but a wrong one from a client would look like corruption and make the member discard its data. Dense matches also no longer search all chains first |
| Undelete in a range with a key of a million versions | 3.2 s | 0.7 s | The scan loads no put |
| Range of 100,000 keys in a write Txn | Read on the apply goroutine | 0.9 s, longest other write 5 ms | It is read after apply, at the revision before or after the Txn. Only a range between two writes has no revision, and is limited to 64 MiB |
| Delete of a million keys, in one process | 3.1 and 4.4 s | 1.3 and 1.6 s | See below |
| Revocation of a lease with 100,000 consecutive keys, in one process | 0.49 and 0.60 s | 0.19 s, at a lower load | Consecutive keys are deleted as a range. Others are prefetched without values: 0.51 to 0.44 s |

Half of a delete was looking up and reading each record a second time, to link the tombstone to it, and a sixth was the
descent of the index. Prefetching those records in parallel gave only 2.7 to 2.3 s, with more CPU. Keeping the records of
the scan gave 2.1 s, and remembering the last leaf 1.7 s, at a higher load; touching records gave the rest.

### Commands that stop other writes

`BenchmarkLargeCommand` in `internal/mvcc`, on 2 million objects in random order, in µs per key. Results and state hashes are the same before and after.

| Command | Before | After | Change |
|---|--:|--:|---|
| Comparison of modification revisions over a range | 0.46 | 0.024 | The scan takes a revision filter, which the engine answers from the index. Only keys that can fail the comparison are read. An upper bound on the creation revision and "greater than zero" work the same way, and so do the revision filters of a Range |
| Comparison of versions, which reads every record | 0.58 | 0.35 | Workers load the records |
| Deletion of a range | 1.38 | 0.90 | Tombstones are appended from the scan's visit, while workers load later records from a frozen index. That removed a copy of each version and the list of scanned records (to 1.0). Batches of 2,048 instead of 512 gave the rest |
| Revocation of 100,000 consecutive keys | 2.3 | 1.1 | The whole lease is tested for being one range, so its keys are not sorted |
| Revocation of 100,000 scattered keys | 4.9 | 4.3 | Within the noise |
| Restore of 10,000 keys | 16.6 | 3.8 | Sources are loaded and deltas encoded by the workers of the [apply step](apply-step.md) |

Workers double the CPU time of a scan without values, so only the writer's scans use them. Separate memory for each worker's keys, against false sharing, gained nothing.

The revision filter first missed the shortcut for a range of one key. The differential test against etcd caught that.

**What remains.** A deletion still stops other writes for 0.7 to 0.9 s per million keys. Of its serial time, 21% is writing the record, 13% the index, 12% the search for
the key's dictionary prefix, 5% the state hash, and the rest is passing versions between cores and layers. Each key needs a tombstone in the log before the
next revision's records, so a stall that does not grow with the range takes a range tombstone and a new disk format, which members of the first release could not receive in a snapshot.
A scattered revocation also sorts its keys, and copies one index leaf for every few of them.

The other shapes had no cliff; [the last section](#all-shapes) has their figures.

### Many comparisons in one Txn

A [review](review.md) stopped all writes for 10.8 s with 128 range comparisons. They took about 100 times as long as one, because each
read its records again. Yet all comparisons of a Txn, nested or not, see the same state. Now their bounds divide the keys into intervals, and one pass
for each target records how an interval's keys rank among the operands. A comparison still ends its scan at the first mismatch, and the next one resumes there.

`BenchmarkLargeCommand` with 200,000 objects, in three alternating runs on six cores of a contended host. The state hashes are equal.

| Comparisons in one Txn | Before, s | After, s |
|---|--:|--:|
| 1 of all values | 0.35, 0.33, 0.43 | 0.30, 0.60, 0.29 |
| 128 of all values | 43, 37, 28 | 0.30, 0.44, 0.22 |
| 128 of all versions | 12.5, 9.7, 11.0 | 0.10, 0.15, 0.09 |
| 128 of all modification revisions, which the index has | 0.49, 0.46, 0.37 | 0.13, 0.22, 0.13 |
| 16,384 of two values of 1.4 MB | 4.5, 4.3, 3.1 | 0.09, 0.09, 0.08 |

The first 128 comparisons of single keys, and the first 8 that the index can answer, keep their direct path. These options were rejected by argument:

- More parallelism: each scan already loads on up to 8 cores.
- One pass for each list of comparisons: 128 nested Txns with one comparison each would defeat it.
- Versions and leases in the index: they cost memory for every key, and do nothing for values.

What remains is one pass for each of the five targets, in proportion to the keys.

## Purge

`TestPurgeErasesSecretsFromEveryFile` searches every file of five members, one of them stopped during the purge, for
16-byte parts of secrets that were overwritten, edited out of a delta's base, deleted, leased, used as a key, and
repeated often enough for a dictionary. It first checks that the search finds each of them. It passed at once.

Reading the code found what it missed: an interrupted snapshot transfer keeps its files for a minute, and the member
confirmed the erasure meanwhile. It now waits for them to expire. Removing them early would race with the activation of
a finished transfer. The test checks files, not the disk blocks that the file system has freed.

## All shapes

These are the results of `test/shapes` up to the second release, before the memory budget and the new gRPC server.

One run of each on a shared 32-core AMD EPYC virtual machine, with little other load for the first three shapes and a load average of 15 to 75 for the others. Values have 2 KiB unless stated.

| Data | Request | Duration | Longest concurrent write |
|---|---|---|---|
| A million keys | List, 500 a page, at the current or a past revision | 7.6 s, 7.6 s | 6 ms, 5 ms |
| | RangeStream | 2.8 s | 10 ms |
| | One Range without values | 1.5 s | 6 ms |
| | First key in a sorted order | 0.5 s | 5 ms |
| | 100 concurrent Ranges of 10,000 keys | 2.1 s | 17 ms |
| | Range of 100,000 keys in a Txn that writes | 0.9 s | 4 ms |
| | Comparison of the modification revisions of all keys in a Txn that writes. One of versions, leases or values reads every record, at 0.35 s or more | 35 ms | 30 ms |
| | History or restore of one key | 2 ms | 2 ms |
| | Restore of the range, in which 10,000 keys differ | 0.5 s | 29 ms |
| | Delete of all in one revision | 0.74 s | 742 ms |
| A million tombstones | Range | 1 ms | 2 ms |
| | First page of a list at the revision before | 0.5 s | 6 ms |
| | Watch of that revision | 1.6 s | 10 ms |
| | First 100 pages of that revision's history | 0.31 s | 3 ms |
| | Undelete of 10,000 keys | 0.18 s | 59 ms |
| A lease with 100,000 consecutive keys | Revocation. Scattered keys take four times as long | 0.11 s | 104 ms |
| 1,400 values of 1.5 MiB | RangeStream | 2.9 s | 12 ms |
| | 8 concurrent Ranges of all, each refused | 1.5 s | 19 ms |
| | Delete of all | 0.12 s | 120 ms |
| One key with a million versions | Read or restore of the first version; the newest or oldest page of its history | 9 to 24 ms | 9 ms |
| | Watch of all versions, with `prev_kv` | 11.7 s | 33 ms |
| | Undelete in a range that contains it | 0.7 s | 13 ms |
| 250,000 incompressible values | List, 500 a page | 3.0 s | 18 ms |
| Keys that are never reused, 2 s window | Four rounds that create and delete 500,000 keys of 256 bytes; memory peaks at 181 to 197 MiB in each | 17 to 26 s each | 93 ms |
| 250,000 keys, idle for longer than the window | First write and read | 10 ms | 11 ms |
| 20 million keys of 64 bytes, in 1.6 to 1.8 GiB of memory | First page at a past revision; history or restore of one key | 2 to 7 ms | 7 ms |
| | RangeStream | 14 s | 21 ms |
