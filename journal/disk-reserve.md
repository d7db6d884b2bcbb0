# Getting out of a full disk

## Problem

A member kept 256 MiB free, and waited whenever a write failed for lack of space. Four ordinary loads took more than that. The
member then waited forever, because whatever could free space was queued behind the waiting write.

| Load | Why 256 MiB was too little |
|---|---|
| One small update of each of 20,000 values of 50 KiB | Expiry of one log file wrote 1 GB of full values before it freed their bases |
| A range deletion or lease revocation during the alarm | Its tombstones are as large as the keys |
| `ignore_value` puts and restores | They are committed long before they are written, and the alarm follows them in the log |
| Refused puts | They still enter the Raft log, which was truncated by time and not by size |

## Decision

The engine computes the space that it needs without any further put: the reserve. Deletions and expiry convert reserve into
files, so they never lower the free space beyond it. Only puts do, and only they are refused.

| Option | Verdict |
|---|---|
| A larger constant, or a ballast file | The need grows with the keys |
| Refuse a deletion that does not fit | Lease expiry cannot be refused |
| Keep tombstones in memory until a purge | A purge acts on a checkpoint, which contains them |
| **A computed reserve** | About 250 MB of tombstones for 2 million objects. The worst case is keys without values: a disk of 2 GiB is full at 508 MiB of storage |

The size of the live keys is not in the manifest, to keep the format. Summing it after the index was loaded added 107 to 119 ms
to a start with 2 million keys, so the workers that load the index do it.

## Expiry in steps

A job ends inside a file once its expanded deltas reach half of the spare space, and copies the remaining records to a packed
file, as a purge already did. With enough space nothing changes: `BenchmarkWindow/mixed` at 100,000 objects writes 1,444 B per
update and peaks at 204 MB before and after. On a busy host, in alternating runs, apply took 27, 36 and 31 µs before and 32, 30
and 27 µs after; maintenance 28, 41 and 36 µs against 38, 34 and 28 µs.

Rejected on paper:

- Always cutting at 16 MiB keeps files identical on all members. But a file with many deltas of a few large values would be
  expanded once per delta instead of once per key.
- Stepping by key avoids that, but leaves files that an earlier version would not erase completely.
- A fixed allowance for dead records makes the copying quadratic, because their bases are spread over all files.

The allowance is 5% of the storage. With exactly the reserve free, on the simulated disk:

| Values of 4 KiB | Writes of expiry | Writes of a purge |
|--:|--:|--:|
| 200 | 935 | 1,151 |
| 2,000 | 10,232 | 12,518 |

A replaced file takes space until its last view is released, which takes half a second on an idle member and the whole scan
during a range deletion. The simulated disk hides that, because it frees an open file at once. Jobs wait for that space when it is low.

On tmpfs, filled with keys of 400 bytes until puts failed, one run each:

| Disk | Keys | Range deletion | Until the purge had freed the storage |
|--:|--:|--:|--:|
| 600 MiB | 213,120 | 0.34 s | 1.4 s |
| 6,000 MiB | 2,989,440 | 4.9 s | 16.1 s |

## The put limit

| Option | Verdict |
|---|---|
| Each proposer estimates its requests in flight | Decodes every command once more, and members race with each other |
| Apply checks the local disk | Members would diverge |
| Charge the bytes that the engine wrote | They differ between builds |
| **A replicated limit on the sum of uncompressed sizes** | One addition per put, and exact however far apply lags |

Compressible values use up the limit without filling the disk. So the proposer repeats a rejected command if the limit rises within
a second. That caps the rate of uncompressed bytes at about twice the spare space per second.

## The Raft log

Requesting checkpoints while the member is full was not enough: the test of refused puts still filled its disk. A checkpoint is
now also due after as many bytes as the log retains. That failed in two runs of three, because the active file grew without bound
while it had no successor. It now gets one at twice its normal size.

The margin was then expected to cover the log. On 1 GiB of tmpfs, 24 clients that repeated refused puts of 1 MiB left 35 MiB free,
less than the reserve. With the log's growth counted separately, they leave 149 MiB.

## A minority with smaller disks

The alarm and the limit protect only a majority, so other members fill their disks. We expected a purge to make them fetch a
snapshot. The test failed in its second run: probably the member's preallocated log had held every entry, so it needed none, while its
storage waited to write what the purge had discarded. A member that has waited for 5 s now drops its storage, if a majority is
running, is at least as current, and has storage that fits.

## Limits

- A user quota that `statfs` does not report is noticed only when a write fails.
- A purge encodes values against a new dictionary, and the reserve assumes that they do not grow much.
- The limit bounds bytes, not time. 200 clients with transactions of 128 `ignore_value` puts on 1 MiB values queued over a minute
  of apply work.

## The parts of the threshold

| Part | Size |
|---|---|
| Reserve (`revstore_disk_reserve_bytes`) | A tombstone for every live key, a new index file, 32 to 48 MiB for one expiry job, and up to 5% of the storage for superseded versions |
| Growth of the Raft log | What it lacks of 448 MiB, or of half the usable space on a small disk |
| Margin | 256 MiB, or an eighth of the usable space on a small disk |
