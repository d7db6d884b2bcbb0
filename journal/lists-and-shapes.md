# Lists, large responses and extreme data shapes

All figures are from a shared 32-core virtual machine at a load average between 10 and 100. Wall times there vary by a
third between runs, so differences below that are marked as not measurable. Nothing here was measured on an idle machine.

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
| Computing the next page before it is requested | Not built. clientv3 sends each page to the next endpoint, so with five endpoints four of five predictions are wasted. It would help a client with one endpoint |
| Decoding in address order, so that each worker uses one dictionary | Not built. It conflicts with visiting results while later ones load, and we could not tell how many of the misses are due to the loaded host |

### Result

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

**Not fixed.** A delete still stops other writes for its whole duration, about a second per million keys. Each key needs
a tombstone in the log before the next revision's records, so avoiding that takes a range tombstone and a new disk
format. A comparison over a range also runs on the apply goroutine, since every member must reach the same result: 0.36 s
per million keys.

The other shapes had no cliff; [testing.md](../docs/testing.md#data-shapes) has their figures.

## Purge

`TestPurgeErasesSecretsFromEveryFile` searches every file of five members, one of them stopped during the purge, for
16-byte parts of secrets that were overwritten, edited out of a delta's base, deleted, leased, used as a key, and
repeated often enough for a dictionary. It first checks that the search finds each of them. It passed at once.

Reading the code found what it missed: an interrupted snapshot transfer keeps its files for a minute, and the member
confirmed the erasure meanwhile. It now waits for them to expire. Removing them early would race with the activation of
a finished transfer. The test checks files, not the disk blocks that the file system has freed.
