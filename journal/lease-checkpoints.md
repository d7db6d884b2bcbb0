# Leases in checkpoints and restarts

## Problem

Beside a million leases with one key each, the write p99 at 8,000/s was 101 ms, against 16 ms without them in the same run on a busy host.
Every two seconds the apply goroutine listed and encoded all leases. The result, 22 MB, was copied twice more and synced in one piece.

## Options

| Option | Verdict |
|---|---|
| Copy the leases on the apply goroutine, and encode them elsewhere | Not built. Following a million pointers is most of the stall |
| A log of lease changes, applied to a shadow table by the checkpoint | Not built. A second map doubles the memory |
| Leases in files of their own, of which only the changed ones are written | Not built. It needs a new format, and renewals change every file anyway |
| **A copy of each record in copy-on-write pages of 128** | Chosen. 40 bytes a lease. The format is unchanged, apart from the order of the leases |

## Results

`BenchmarkCheckpointState`: the capture of a million leases takes 18 µs. The encoding takes 63 ms on the maintenance goroutine and allocates 20 MB, its own size.

Three members on a quiet host, three alternating runs of 12 s with all changes of this entry. The manifest is also written without copies, in chunks of 256 KiB.
The changes were not timed one by one, except that a busy host had 7.5 ms before those of the interval and the restart.

| | `c534272` | `31137ed` |
|---|--:|--:|
| Write p99 without leases, ms | 3.8–3.9 | 3.8 |
| With a million, ms | 194–220 | 4.5–5.1 |
| Anonymous memory, MB | 1,355–1,450 | 914–973 |

Each checkpoint writes 22 MB, which was 11 MB/s. Its interval now grows with its size, by a second for each 256 KiB, from 2 to 10 s. The cost is a longer replay after a
kill, still bounded by 128 MiB of log. Each job of the storage engine also rewrites the manifest, with the leases.

Freeing the replaced manifest in the background, as `Remove` does, was written and dropped before it was timed: truncating the old file before the rename is
durable could leave a damaged manifest after a power loss.

## Restart with 10 million objects

Half of them are Events with a lease. Three steps ran on one goroutine. `BenchmarkRestart -items 10000000` with 2.5 million records to replay, and `BenchmarkLoadLeases`, on
8 processors of a busy host. Both builds of the former ran at the same time; earlier runs of the old code took 3.8 and 8.0 s in all.

| Step | Before | After | Change |
|---|--:|--:|---|
| Load the index and replay | 2.4 s | 1.4 s | Each worker replays consecutive files |
| Read the lease of 5 million keys | 2.4 s | 1.1 s | Keys come from the index, and workers read batches of 16,384 records instead of 512 |
| Attach the keys to 5,000 leases | 3.8 s, 676 MB | 1.4 s, 371 MB | Keys are appended to one buffer per lease. Its hash table is built by the first removal |

Storing the lease in the index would avoid the reads, which are random ones after a reboot, for 80 MB. It was not built.

One member of `large-cluster-plain` with 10 million objects had 1.96 GB of anonymous memory at 15,000 writes/s, and answered 4.7 and 5.5 s after its start on that host.
Opening its storage took 8.6 CPU-seconds, of which 4.8 build the index's leaves. That workload preloads Events without leases. With them, the heap's goal would be
about 0.7 GB higher, and so above 2.5 GB.
