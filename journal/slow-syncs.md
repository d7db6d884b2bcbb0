# Slow syncs

## Problem

With 10 ms added to each sync, the median write took two of them (T41). The storm at 8,000 writes/s, five members on an idle 32-core
host, 100,000 objects, at `79402829`. Stages on a follower, p50 / p99 in ms:

| Stage | No delay | 2 ms | 10 ms |
|---|--:|--:|--:|
| The follower combines its forwards | 0 / 0.2 | 0 / 0.2 | 0.9 / 2.4 |
| To the leader, its wait for the next entry, and back | 0.7 / 3.8 | 1.6 / 2.9 | 2.2 / 3.8 |
| Commit | 0.9 / 2.2 | 4.5 / 6.3 | 17 / 22 |
| Apply, response and watch | 0.4 | 0.5 | 0.8 |
| **Delivery** | 2.4 / 9.5 | 6.9 / 9.5 | 21.0 / 26.6 |
| Limit: one sync and one round trip | | 2.9 | 10.9 |

The log is busy all the time, so an entry waits for the rest of one sync, and then for its own. The limit of 16 uncommitted entries, which we had
suspected, is not reached. `strace` itself adds 0.4 ms to a sync.

## Does a real disk overlap syncs?

`strace` lets any number overlap, so a throwaway program asked the disks first. It commits 2 KB every 0.5 ms, and the cells are the time from arrival to
durability. The first two rows have three runs on ext4 over virtio, the others one. *Files* is one file for each sync in flight.

| Disk, p50 / p99 in ms | One sync | Four, one file | Four files | Four, `O_DIRECT` |
|---|--:|--:|--:|--:|
| Beside 3 synced writers of 1 MiB | 0.95–1.12 / 2.2–2.6 | 0.82–1.00 / 1.8–2.3 | 0.85–0.90 / 1.7–1.8 | 0.79–0.84 / 1.6–1.9 |
| Beside 8 of 2 MiB | 5.2–5.8 / 10.1–10.8 | 4.4–5.0 / 8.6–10.1 | 4.0–4.6 / 8.4–9.7 | 3.9–4.5 / 7.8–10.0 |
| Idle | 0.31 / 0.49 | 0.35 / 0.58 | 0.37 / 0.59 | 0.33 / 0.51 |
| Capped at 2,000 operations/s, 1 ms apart | 0.41 / 12 | 0.49 / 14 | 0.64 / 37 | |
| The same at 300 | 39 / 88 | 41 / 90 | 44 / 133 | |

Overlap gains a fifth on a busy disk, and loses on an idle or a capped one. So it must be tried on the disk at hand.

## Options

| Option | Verdict |
|---|---|
| Several groups in flight in the log's file | Not built. A group overwrites the end marker of the last, so they share a page, and the second sync waits for the first one's write. Only the flush overlaps, and a disk without a write cache has none. A damaged group before an intact one would no longer prove corruption, and one of two syncs can consume the other's error |
| The same with `O_DIRECT` | Not built. Writes in flight must not share a sector, which leaves no place for the end marker |
| Staggered syncs (`3f87dc30`) | The leader appends five entries in the time of a sync, and each voter starts its syncs at every fifth. A write then waits for at most 0.6 syncs, not 1, and for half of one on average, as before. In a model, the gain is gone once syncs vary by 15%. The busy disk's vary by more |
| **Side files** | Chosen. The log keeps its format and its one sync. Entries that wait for it are also synced to small files, and only their acknowledgement is sent early |
| Also an entry every fifth of a sync | Gains 0.5 ms at 2 ms, for 30% more processor time. Left out |

Delivery p50 / p99 in ms, two alternating runs of one throwaway build. Each row after the second includes the second's change.

| Design | 10 ms | 2 ms | A real disk beside 8 synced writers | µs per write at 10 ms |
|---|---|---|---|--:|
| Before | 22.0 / 31.7, 21.0 / 26.6 | 7.2 / 10.0, 6.8 / 9.2 | 10.5 / 17.9, 10.5 / 15.1 | 150, 132 |
| Forwards are not combined at a low rate | 20.5 / 26.1, 19.5 / 25.1 | | | 162, 152 |
| Staggered | 19.5 / 23.6, 18.9 / 23.6 | 6.4 / 9.2, 6.3 / 8.7 | 11.0 / 16.4, 10.5 / 15.6 | 169, 157 |
| **Side files** | 15.4 / 18.4, 15.1 / 18.9 | 5.6 / 8.4, 5.6 / 8.7 | 9.7 / 16.9, 9.7 / 15.4 | 182, 178 |
| Side files and more entries | 15.4 / 19.5, 14.8 / 17.9 | 5.2 / 7.9, 5.1 / 7.8 | 10.2 / 17.9, 9.2 / 15.4 | 185, 165 |

That build had the first rule for trials, and began the first side write a sixth of a sync late. The final one, with overlap switched off and on, in three alternating runs:

| | Off | On | µs per write, off and on |
|---|--:|--:|--:|
| 10 ms, clientv3 | 22.5–23.0 / 36.9–39.9 | 16.9–17.4 / 29.7–30.2 | 132–149, 157–171 |
| 2 ms | 6.9–7.3 / 9.7–10.2 | 5.5–5.8 / 7.6–7.9 | 156–169, 172–185 |
| Three members on the real disk, beside 8 synced writers | 10.5–11.0 / 16.1–17.4 | 6.8–7.0 / 11.5–12.3 | 145–162, 167–177 |

So the gain shows on a real disk. No network volume, with a high latency and a deep queue, was available.

At 10 ms the target is 21.8 ms. revbench's own client met it with the first build, and clientv3 misses it. Its commits have a p99 of 18 to 20 ms, and the
other 10 ms were not traced. At 2 ms the target is 5.8 ms, and is missed. The p99 is 5.4 ms with `strace` and a delay of 1 µs, so what remains there is the rest of the write path.

## Keeping the guarantees

- An acknowledgement also waits until the log has *written* the entry. The log does that as soon as its previous sync ends, which is needed anyway. So a kill
  leaves the log complete without the side files, and [verification](write-ahead-log.md#telling-a-restart-from-a-rollback) keeps its argument.
- Each file has one sync at a time, so none can hide another's error, and the simulated disk needed no new behaviour. Side writes count in order, whichever finishes first.
- Votes, terms, membership changes, incarnations and replaced entries take only the log.
- Three scenarios crash a member right after such an acknowledgement, and catch four planted bugs. 800 random seeds had 5,893 of these acknowledgements.

The first rule for ending a trial compared the medians of nine syncs. The capped disks showed its mistake: a token bucket leaves the median alone, and stalls
one sync in many. A trial now sums the excess over the syncs without overlap.

## Commits that take over 32 ms

Here the limit of 16 entries does bind: they left 2 ms apart, and then none until the first had committed. The leader now spreads 13 over the age of the oldest.
In the simulation, with a round trip of 70 ms, the p50 / p99 went from 72.8 / 98.3 to 73.2 / 76.2 ms, and with 40 ms from 41.8 / 43.9 to 42.1 / 44.2. Real processes
on a busy host halved the p99 of the wait for an entry, and their delivery was within the noise.

## The log at 100 MB/s

Writing each incompressible value twice is not the limit; [the links are](large-cluster-at-the-limit.md). The same program, with 50 KB every 0.5 ms:

| | p50 / p99, ms | Cores, with the program's timer |
|---|--:|--:|
| Alone, one run | 0.28 / 0.41 | 0.41 |
| The same with `O_DIRECT` | 0.26 / 0.38 | 0.36 |
| Beside 110 MB/s in synced writes of 2 MiB, three runs | 0.28–0.30 / 1.1–1.4 | 0.43–0.46 |
| The same with `O_DIRECT` | 0.28–0.30 / 1.1–1.3 | 0.40–0.43 |

`BenchmarkRetainedLog` runs the real log at that rate in 0.3 to 0.5 cores, of which under a third are outside the kernel. That includes its copy and both checksums, so they stayed.

| Change | Before | After |
|---|--:|--:|
| A log that is kept for a follower has no file to recycle, and zeroed each new one. Above 48 MiB/s it now allocates them. MB written for 400 MB | 750, 615, 638 | 414, 415, 415 |
| Its p99 in ms, on a disk with bandwidth to spare | 1.8, 2.7, 3.3 | 2.7, 1.8, 2.8 |
| A write that ends inside an uncached page made the kernel read that page. Writes now end with a whole page. Pages read per group | 1.0 | 0.001 |
