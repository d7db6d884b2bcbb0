# Command encoding, and the cost of ranges and restores

All figures are from a shared 32-core AMD EPYC virtual machine under other load.

## Decoding

Every member applies every write, on one goroutine. At 40,000 writes/s the budget is 25 µs a write, and storage needs most of it.

| Kubernetes' compare-and-swap with a 2 KiB value, three runs | Time | Allocations |
|---|---|---|
| `proto.Unmarshal` alone | 3.3 to 3.5 µs | 16, 2,816 bytes |
| Our decoder plus compare, hash and event, without a response | 0.69 to 0.72 µs | 0 |
| The same with a response | 1.2 µs | 7, 429 bytes |

The last two rows are `BenchmarkCompareAndSwap`, on an engine that stores nothing. With the generated decoder each member would produce 113 MB/s of garbage at that rate.

A private binary format was the alternative. It would decode no faster than walking protobuf fields, and would need its own encoder for a recursive message. So the payload stays etcd's own request, encoded by the generated code on one member, and decoded on all by 200 lines that point into the log entry. Put and DeleteRange are transactions with one operation, so there is one write path.

Only the proposing member builds responses. That is the source of a known etcd divergence, in which the other members skipped a historic range together with its validation. Here validation is a separate pass that every member runs, and an error in building a response cannot stop the writes. A property test applies the same log with and without responses, in different groupings and with restarts, and compares the state byte by byte.

## Ranges

The first version copied each key out of the engine, built a message for it, and let protobuf copy it again. Sorted and filtered ranges collected the whole range first. Commit 9720ec5 encodes keys into pooled buffers during the scan, and keeps only about twice the limit while sorting. 200,000 keys of 2 KiB through clientv3, three alternating runs, in milliseconds:

| | Before | After | After, with a 256 KiB gRPC write buffer |
|---|---|---|---|
| List, 500 a page | 2301, 2056, 2006 | 1845, 1606, 2089 | 1778, 1719, 1599 |
| RangeStream | 943, 633, 1255 | 662, 588, 703 | 761, 620, 604 |
| All keys without values | 356, 327, 336 | 277, 211, 221 | 240, 269, 309 |
| Last key in descending order | 212, 208, 223 | 120, 122, 118 | 129, 121, 122 |
| 10 keys with a revision filter | 179, 147, 209 | 1.4, 1.3, 1.4 | 1.2, 1.9, 1.3 |

We expected the paged list to halve, and it gained about a tenth. A page is a round trip of 1 MB in which nothing overlaps, and the server's largest remaining cost is system calls. The client counts too: with a 256 MB heap, and so fewer collections, a page took 3.2 ms instead of about 4.4 (one run). The larger write buffer was within the noise, so it was removed; commit 9720ec5 has it.

## Restores

Finding the keys that differ from the source takes about 1 s for a range of a million keys, and writing 10,000 of them 0.1 s.

| Option | Result |
|---|---|
| Plan during apply | Simple, but the whole second stops all writes on all members (not built) |
| Plan on a view, propose guarded writes, retry on a conflict | Never finishes if one key of the range changes more often than a plan takes (not built) |
| **Plan on a view, and propose the request with the keys found** | Apply plans those keys again, plus the keys that changed since the view. Writes wait 0.11 s |

The same function plans a key in both places, so a dry run cannot disagree with the restore.

## Not fixed

- Deleting a million keys in one revision stops writes for 2.1 s, three quarters of it in the engine's appends. The revision must be atomic, and the next write needs its result. Memory stays bounded: values are no longer read once the events exceed 8 MiB, and watchers then read the revision from storage.
- A history page that starts inside a revision skips that revision's earlier events one by one, so listing such a deletion is quadratic: 2.6 to 6.0 s for its first 100 pages. A fix needs a position in the storage interface that is valid on every member.

## Can the comparison with etcd fail?

It passed 108 seeds with one finding, the text of an error, which seemed too few. Three planted bugs were each caught by the default four seeds: lease keys deleted in map order, a VALUE compare that can match an absent key, and `more` set when a sorted result exactly fills the limit. The failure mode tests likewise caught a reused ReadIndex id, a skipped ReadIndex, and a log that is not kept for a snapshot transfer.
