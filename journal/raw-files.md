# Expiry of incompressible values

## Problem

With encrypted values, storage wrote 3 to 4 bytes for each byte of a value, apart from the manifest. The target is 1.5, with at most 1.3 times the raw size on disk.

Expiry took one file at a time, and copied every record that the same file did not supersede. A file is a fraction of a second of a storm, so that was nearly every
record, although a Node Lease is dead ten seconds later. Dead records could then take only 20% of the expired files, so those were copied again and again.
The hourly erasure rewrote every expired file, because each had a dictionary with samples of keys.

## Options

| Option | Verdict |
|---|---|
| Punch holes for dead records | Not built. Files would change under views, digests and hard links. Zeroing a record of 2 KB dirties 6 KB |
| Separate logs for hot and cold keys | Not built. Addresses and the order of events come from one log, and a key's next update is unknown when it is written |
| Expire later, in batches | Not built. Half of a batch is too young, and a file without dead records is still copied |
| Drop the records that a later, unexpired file supersedes | Not built. The previous release reports a missing predecessor as damage |
| Sort survivors by their time of death, which is known a window ahead | Not built. Files would have overlapping address ranges, a new format |
| **Expire in place, and rewrite the file with the most dead bytes once they are 18% of all, window included** | Chosen. Time separates hot from cold records |

A log file whose footer has a record table is a valid packed file to the previous release, so this needs no cluster version. A throwaway test alternated both
engines on one directory at every restart of the crash test, for 3,600 runs.

A live delta needs its base, so a file with one is copied as before. A few unencrypted keys, such as the API servers' own leases, would do that to every file. But a job expires
1/64 of the window at once, and only the last delta of each key in it is live. The same batches keep the manifest, which grows with the store, from being written for each file.

The limit depends on the size of the window, which changes with time. Members would have rewritten different files, and a snapshot transfer would have sent them all.
So each file records the base revision at which it was sealed, and the window is measured as it was when the base passed the expired prefix.

## Results

`BenchmarkWindow`, fourth window, with log files of 1 to 4 MiB. The figures are bytes written to log, packed and index files per raw byte. The manifest is left out, because these
runs have the checkpoints of an hour for a fiftieth of its data. *Window* is its size over that of the live objects. The peak disk use rose from 1.02–1.16 to 1.24–1.27 times the raw size.

| Workload | Window | Erasure in each | Before | After | Weighted by the square root of a file's age; by its age; by its square |
|---|--:|---|--:|--:|---|
| `large-cluster`, an hour | 11 | Yes | 3.42 | **1.25** | |
| `large-cluster`, 20 s at 2% | 3.2 | No | 3.05 | **1.29** | 1.33; 1.41; 1.93 |
| `encrypted`, an hour at 8,000/s | 12.5 | Yes | 3.84 | **1.21** | |
| `encrypted`, an hour at 2,000/s | 3.2 | Yes | 4.00 | **1.72** | 1.76; 1.84; 2.22 |
| `encrypted`, a short window | 0.7 | No | 3.65 | **2.09** | 2.16; 2.45; 3.95 |

With files of 16 MiB and the manifest, `large-cluster` with a window of 5.7 and an erasure in each went from 3.34 to 1.48. One server under
`revbench run large-cluster --objects 50000 --rate 7250` with a window of 20 s wrote 2.81 and then 1.36 times its log files.

We expected the cost-benefit rule of log-structured file systems, which prefers old files, to win. It lost everywhere, presumably because updates of cold objects are uniform.

## The two misses

Both are near the limit of any design that copies files in the order of their addresses. If objects are updated at random and 1.26 times the raw size is allowed, the expired files of the last row are 72% live, and the best
of them about half, so each byte is written twice. An erasure must copy every file with a dead record, which adds the live size once per hour: 0.31 in the fourth row. So 1.5
needs an hour's writes of about five times the live size, or cold objects that never change.

## Further designs

The columns are the two misses, and the first of them without an erasure. A model of 40,000 equal records has the same mix of writes and the same
18% of dead bytes. It is within 0.06 of the engine, so it estimates the designs that need a new format.

| Design | Measured in | Window 3.2, erasure | Window 3.2 | Window 0.7 |
|---|---|--:|--:|--:|
| Today's | Engine | 1.72 | 1.52 | 2.10 |
| 21% of dead bytes. The disk then peaks at 1.31 times the raw size, above its target | Engine | 1.64 | 1.43 | 1.98 |
| Today's | Model | 1.66 | 1.47 | 2.15 |
| Prefer files whose live records die late, which the window shows | Model | 1.65 | 1.46 | 2.07 |
| A second log for keys that were written recently, and for leased ones | Model | 1.51 | 1.35 | 2.04 |
| Sort survivors into eight files a window by their time of death | Model | 1.36 | 1.32 | 1.73 |

An erasure that spares recently rewritten files can reach the second column at best. Only the last design meets the target with a window of 3.2, and none does with
0.7. It needs packed files with overlapping address ranges, and a scan of the window's predecessor addresses. It was not built.

## Costs

Superseded values take more space until the next erasure, whose promise is unchanged. Near the quota the limit is 18% of the expired files alone, and on a full disk 5%, as before.
Without a dictionary, each record has its whole key: 1 to 2% more. Compressible files are treated as before.

Per put of 10 KB, `BenchmarkAppendEncrypted` went from 57 to 24 µs of maintenance, of which 11 are the file's SHA-256 and 4 the system calls. Apply stayed at 23 µs. Of those, 11 were the
search for a delta and for repeated text, and 6 loaded the previous value.
