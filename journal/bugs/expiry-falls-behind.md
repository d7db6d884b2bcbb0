# Disks filled at a constant load, and NOSPACE outlasted its cause (fixed)

**Found by** independent model testers (overload; files). Row LI3.

**How it showed.**

1. With syncs of 10 ms and 16 MB/s of encrypted values, storage grew by 9 MB/s without end. At 120 MB/s and fast syncs, 180 MB of objects took 11 GB within 90 s of a start.
2. Dead, expired records held 15% of the quota, and puts failed for over 15 windows.
3. Large values were deleted under the alarm, and stayed for as long as clients deleted small keys.

**Causes.** A job synced after every 256 KiB, in turn with the flush, and the pacer added 0.8 MB/s in each second whatever the load. The quota never lowered the tolerated dead share below 18% of raw files, or at all in other files. A tombstone frees its value only when its whole file expires, and a file below 1 MiB was never sealed.

**Fix.**

- A step covers 256 KiB for each 2 ms of the disk's latency, and at least 1/16 of the pacer's burst, up to 8 MiB. The latency is the least of the last four syncs of a manifest, which write almost nothing, so large steps do not raise it. Erasure and the flush use the same steps.
- The pacer's score moves in proportion to the bytes that the writer appends. Up to 20 MB/s with fast syncs, nothing changes.
- Dead records take at most half of the remaining quota, down to 5% of the expired files, and 1% while the quota refuses puts.
- The state machine seals a file with a deletion once in each window, and 32 times while puts are refused. That depends only on the log, so members keep identical files.

| Reproduction | Before | After |
|---|---|---|
| Storage from 100 to 160 s, syncs of 10 ms | Grows to 1.9 GiB | 600 and 600 MiB |
| Puts succeed after the last update, window of 2 s | Not in 30 s | 2 s |
| Puts succeed after the deletion | Not in 30 s | 2 s |

**Rejected, by argument.** An erasure whenever the base revision advances under the alarm: it rewrites every file with a dictionary and stops ordinary expiry meanwhile, so it would delay the common recovery. A step in proportion to the bytes appended during the last one needs no clock, but runs away to its limit once a job is bound by processors or bandwidth.

**Cost.** Within about 15% of the quota, encrypted values are copied more often, up to 19 bytes for each byte that is freed. On a slow disk, a sync of the Raft log can queue behind a larger step. Neither was timed.

**Remains.** The window keeps the predecessors of its oldest revision. So a deletion is freed one window after the *next* write, or one window after itself if none follows in that time.

**Tests.** `TestStorageLevelsOffAtConstantLoad` (7.6 and 9.9 MB; 24 and 44 MB without the fix), `TestDeadRecordsDoNotKeepQuotaExhausted`, `TestDeletedValuesAreFreedUnderFewWrites`.
