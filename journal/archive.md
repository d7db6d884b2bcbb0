# The archive: a base, and then events

**Problem.** The loss of all disks cost up to 20 minutes, the interval of the backup timer.

## What is copied

| Option | Uploads | Restore | Verdict |
|---|---|---|---|
| The Raft log | Smallest | Needs every earlier apply rule | Rejected |
| Checkpoints' files by digest | The active file (up to 16 MiB) and the index change with each checkpoint, and expiry repacks files. A point each second would need more syncs on a member | No replay | Not built; judged from the engine's design |
| A backup, then events and the state | Below the growth of the history | Replays events into the engine | Chosen |

Events are taken from the engine as it stores them, so a delta stays a delta. The state (leases, users, window) is opaque
to the archiver and whole in each point, so a restore applies no command. It is captured at the end of an `Apply`, which is
why a point is never inside a Txn or a restore. Both calls are unary and hold no view between them: a stalled archiver
pins nothing, and each call can go to another member.

## One source

The plan was to make a backup a `snapshot.Source` and restore with `Fetch`. That needs random access, and named, linked
files. A backup is a stream with a trailing checksum, possibly encrypted, and a restore must leave no named file if it is
killed. So the shared interface is `backup.Source`: a backup stream and the changes after it.

## Safety

The manifests form a log with compare-and-swap on the next number. There is no lock to expire. Their keys count down, so
the newest is the first of a list, also among 2.6 million. A manifest whose creation has an unknown outcome is repeated
and compared. An archiver that was paused beyond `--keep` could reuse deleted numbers without a conflict, so it also
compares its last point with the newest every 30 intervals.

minio-go drops `If-None-Match` from multipart uploads, so a base is split into objects of 16 MiB. SeaweedFS 4.18 honors the
condition; just after its start, the first contended put took 24 s.

## Measurements

`test/archive/measure.sh`, five members and a directory on one 32-core machine that other work also loaded; one run each.

| Workload | Highest age | Uploads | Member's storage | Archiver's peak RSS | Restore |
|---|---|---|---|---|---|
| storm, 500,000 objects, 8,000/s | 1.0 s | 1.20 MB/s | 1.72 MB/s | 121 MiB | 6.2 s, with all objects and 19 s of updates as events |
| large-cluster, 100,000 objects, 29,000/s, with throttled reads | 12 s | 56 MB/s | 105 MB/s | 270 MiB | 4.8 s |
| The same with exempt reads; 19% steal | 6.0 s | 41 MB/s | 91 MB/s | 267 MiB | 8.4 s |

The noise hid the effect on the storm's p99 (9 ms with the archiver, 24 ms without). In large-cluster the archiver fell
behind in every run. It reads one page at a time, so concurrent reads of revision ranges are the next step.

Replay is bound by the engine's one writer: at 3 µs an event, an hour at 8,000/s would take about 85 s. A restore in 30 s
needs a faster append, or sealed files by digest in place of older events.

## Wrong guesses

- The archiver's reads were background work, like a backup. They then shared a limit with its own base and with lists,
  exactly when the cluster wrote the most. They are now exempt, in pages of 4 MiB, and four files upload at once.
- Rebuilding every value in parallel seemed the fastest replay. Storing deltas without their values took 3.0 and 3.1 µs for
  each event against 4.8 and 3.9 µs (`BenchmarkReplay`, busy machine). Whole values, as with encryption at rest, still take the parallel path.
