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

## Reading one object

**Problem.** A day has 86,400 points. One object's history must read under 1% of them, and the archiver, which has only public
keys, can never read or merge what it has written.

| Option | Verdict (estimates; only the last was built) |
|---|---|
| A filter of keys for each point | 86,400 requests, before any value |
| An index from key to point, for each few hundred points | Uploads grow by a sixth. A key that changes each second still needs every file, and each delta is one more request |
| Opening the base's engine files over ranged reads | Its index and the log after it exceed 1% |
| The events a second time, sorted by key, and each base's keys likewise | Chosen: one block for each table, whatever the key's rate. It doubles the uploads |

The archiver sorts what it still has in memory. A table is only a copy: its index is written after its points, so the log of
manifests needs no change, and points whose table a kill has lost are read from their files. Each block is an age file of its
own, which costs about 14% of the archiver's CPU time but needs no second format. A base's keys are streamed at the current
revision, and continued at a later one after a failure. A pinned revision would make a short window prevent every base. The
reader walks back to the first whole value, so it does not care when each key was copied.

The archive was first to be a `storage.View` under `mvcc.Store`. That interface always loads values and counts whole ranges, so
the source implements the five calls itself, and a seeded test compares them with a cluster's.

A list cannot cross a gap: the planner takes it for complete, and would miss keys. Inventing events for the gap was rejected,
since their order decides which deletion caused which. The period before a gap is instead handed to the planner as a backup.

`BenchmarkArchive` with 2 million objects, 86,400 points, 86 million events and 9.2 GB; 8 cores of a busy host, empty cache, the
worse of two runs for the first row and one run otherwise. The second time adds 20 ms to each request.

| Read | Versions | Time | With 20 ms | Share read |
|---|--:|--:|--:|--:|
| One object's history | 37 | 0.55 s | 1.5 s | 0.30% |
| That of an object that changes each second | 86,447 | 0.49 s | 1.8 s | 0.28% |
| One object at a time | 1 | 0.24 s | 1.3 s | 0.16% |
| A namespace at a time | 1,000 | 0.31 s | 1.7 s | 0.24% |
| A namespace's changes | 43,157 | 0.69 s | 1.8 s | 0.33% |
| All changed keys of an hour | 3.6 million | 16 s | | 2.4% |
| All changes of 10 s, with values | 10,001 | 43 s | | 39% |

`revctl history` took 0.63 and 1.5 s for the first two. The last row is the price of deltas: random keys need up to 15 earlier
versions each, from all tables back to the base. Whole values at the start of each table would multiply the uploads.

## Purge and expiry

A purge reaches the archive only on request, because it is also the remedy for a full disk, and costs every earlier point. The
request is an object, so it needs the archive's credentials and survives a stopped archiver.

A restore failed when its base expired under it. A hold would need write access, and a paused restore cannot renew it. So the
manifest names what may be deleted one delay after it has expired, which also survives restarts of the archiver.

## Measurements

`test/archive/measure.sh` with 2 million objects at 8,000 writes/s for 24 s: five members, the load and the archiver on a quiet
32-core host, alternately with and without the archiver. The upload of a base overlapped the first part of each run.

| | Three runs | Target |
|---|---|---|
| Highest age | 1.03, 1.05, 1.06 s | 3 s |
| p99 without the archiver | 5.9, 6.3, 6.0 ms | |
| p99 with it | 7.2, 6.7, 6.4 ms | Within 10%. The medians differ by 12% |
| Uploads | 2.52, 2.51, 2.43 MB/s, for 1.76 MB/s of storage (2.73 in the second run) | 1.5 times. This is 1.43, and about 1.55 with a computed 3.6 bases a day |
| Restore of a base, the rest of the preload and the run | 12.8, 11.6, 11.4 s | |
| Replay of one event (`BenchmarkReplay`, 500,000 keys) | 2.5, 2.4, 2.3 µs; before: 3.4, 4.1, 3.5 µs | 1.0 µs |
| Peak RSS, during the preload | 575 to 599 MiB | 512 MB |

A soft memory limit and smaller compression windows then brought the peak to 416 MiB in a preload of 1 million objects, and to
420 to 426 MiB while catching up on large-cluster's values. The run with 2 million objects was not repeated.

In large-cluster (29,000 writes/s, about 100 MB/s) the first archiver fell behind by 6 to 12 s in every run, with uploads of 41
to 56 MB/s. That run was not repeated either: the shared host could not hold the rate. Instead an archiver on 8 cores caught up
on 1.5 GB of that workload from one member, alternately, at a load average of 70 to 220 on 32 cores:

| Variant | MB/s of changes | CPU seconds |
|---|---|---|
| Four pages at once (`62c0f860`) | 132, 139, 115 | 38 to 40 |
| One page at a time | 117, 138, 139 | 35 to 37 |
| Four pages at once, in a second series | 99, 109, 142 | 37 to 39 |
| One page, and Zstandard's fastest level for large points (kept) | 208, 171, 178 | 23 to 26 |

The fastest level adds 1.4% to these uploads. Small points keep the default level, since the storm is near its limit on uploads.

The replay gained from preparing keys two chunks ahead, as a member does, and from writing files in the background; the two
were measured only together. An hour at 8,000/s takes about 70 s by extrapolation, and the member's first start about 13 s more,
since the replayed records have no index file. The one writer spends about a fifth of its time on cache misses in the index, and a
third on hot keys whose preparation is outdated. So 30 s needs several writers. Frequent bases that share their files
would exceed the limit on uploads. [archive-restore](archive-restore.md) has the later loader, and the current figures.

## Wrong guesses

- The archiver's reads were background work, like a backup. They then shared a limit with its own base and with lists,
  exactly when the cluster wrote the most. They are now exempt, in pages of 4 MiB, and four files upload at once.
- Rebuilding every value in parallel seemed the fastest replay. Storing deltas without their values took 3.0 and 3.1 µs for
  each event against 4.8 and 3.9 µs (`BenchmarkReplay`, busy machine). Now only the values that the engine needs are built.
- Reading one page at a time seemed to limit the archiver. Over loopback, compression of ciphertext did. A distant archiver was not measured.
- The first base after a purge request seemed enough. A killed archiver leaves files under the next point's number, which is
  where that base begins, so they survived. The base must now follow a point that was written after the request.
- A list that began in a window older than the archive seemed to need no archive. The window can pass the archive's start during
  the list, which then ended early although the restored revision stayed readable.
