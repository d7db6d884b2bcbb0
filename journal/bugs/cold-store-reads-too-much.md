# A store that exceeds the page cache read far more than it needed (fixed in the engine)

**Found by** an independent model tester (capacity), as a lead: 1,100 cold records a second on a disk of 125 MB/s, and a cold start of 55 s for 4.3 GB.

**Causes.** A page fault in a mapped file loaded the device's whole read-ahead: 128 KiB there, and 8 MiB on our host. A start read one record for each leased key, in key order, to learn its lease. The warm-up read 8 GiB whatever the memory, and so evicted the newest files by older ones.

**Fix.** Mappings have `MADV_RANDOM`. Scans and frames of 16 KiB or more announce their reads with `MADV_WILLNEED`. From cluster version 6 the index file holds the leases. Unchanged keys keep their order, so both a start and the next index file find them in one pass, and the index in memory does not grow. The warm-up takes at most half of the memory budget.

One million values of 2 KB, a fifth of them leased; the files dropped from the page cache before each row, and no warm-up. One run each, on a shared host with a fast disk, so only the bytes carry over:

| | Before | After |
|---|---|---|
| Open, and find the leases | 1,970 MB, 1.4 s | 35 MB, 0.1 s |
| 1,000 random reads | 1,352 MB, 0.87 s | 5 MB, 0.06 s |
| List of 80,000 keys | 1,451 MB, 0.94 s | 186 MB, 0.60 s |
| Events of half the log | 732 MB, 0.89 s | 976 MB, 0.87 s |

**What failed.** With read-ahead only inside one scan, the last row took 15.8 s: a scan of events reads blocks of 16 KiB, each in a scan of its own. `MADV_RANDOM` without the leases in the index would make a cold start one read for each leased key, which it still is below version 6.

**Cost.** Up to 16 bytes of index file for each leased key. The first index file of version 6 reads the record of each. A cold record takes one or two reads, so a disk of 3,000 IOPS serves at most about 2,000 a second.

**Later.** [cold-reads.md](../cold-reads.md) has runs under a real memory limit, and further changes.

**Tests.** `TestMappingLoadsOnlyPagesThatAreReadOrAnnounced`, `TestStartReadsOnlyRecordsOfRecentlyLeasedKeys`.
