# Expiry expanded shared values until the disk was full for good

**Found by** an independent model tester (disk).

**How it showed.** 50,000 keys held the same 20 kB value, which took 2 MiB as references to a dictionary. After the dictionary had changed, each key got a change of one byte. Expiry then took a disk of 800 MiB down to 1 MiB free. Deleting every key and a purge grew the storage further, and no put ever succeeded again. The hourly erasure changes the dictionary too, so no operator was needed.

**Cause.**

- Expiry encoded a delta against the dictionary of the delta's file, which lacked the value: 16 kB for each key, while the base that it superseded freed 40 bytes.
- Each job was allowed another quarter of the free space, on the assumption that the dead bases would return it.
- A job ended at that growth, so none reached the tombstones.

**Fix.** The format is unchanged.

- Before a job encodes the records of a file again, it estimates the output from 64 samples. If that grows by more than a quarter, it also tries the file's own dictionary and one that it trains on the values that grow.
- A job's output is limited to the free space beyond the reserve, plus the reserve's part for a job. It commits only if the growth that its dead records do not return leaves the reserve, apart from 4 MiB of that part.
- An expiry that does not fit is repeated with twice as many files, so that it drops the versions that those supersede without expanding them. A bitmap of one bit per 16 bytes tracks them.

**Cost.** A job that encodes again scans its input up to twice more and may train a dictionary. `BenchmarkWindow` with 50,000 objects gave the same sizes as before, and 0 to 10% more maintenance time, in one pair of runs on an overloaded host. If a job still does not fit, expiry waits, and the history then raises NOSPACE. Deleting those keys ends that, as long as the other live values up to their tombstones fit the free space; deleting every key always does. While space allows, a version that a later file supersedes is still expanded once.

**Second fix.** A sampled dictionary has at most 280 KiB, so the expiry of many different shared values still needed their size once for each key. If the estimate does not fit the disk, a job now scans its input for a *large* dictionary, with each value that would grow. Their sources, the stored dictionaries, bound its size. A file is expired whole if that dictionary wins, because no part alone repays it. The format is unchanged. An older member reads such a file, and expands it in an erasure.

It costs another scan and encoding of a file whose expansion does not fit, and memory for the dictionary outside the budget.

**Open.** The job needs space for each distinct value, and an erasure up to several times that: it trains again once the discarded records are gone, and each file chooses alone. A purge still waits on a disk that is that close to its reserve. Counting the large dictionary as a replacement of its sources failed: one live record keeps each source, and the job left 1.1 MB of a reserve of 2.4 MB. A full fix needs records that name their own dictionary, which is a new format.

**Tests.** `TestSharedValuesStaySmallAfterDictionaryChange` and `TestDeletionFreesDiskAfterExpiryDidNotFit` in internal/storage/segment. `TestExpiryOfManySharedValuesFitsReserve` shows the second fix; the two tests of a job that does not fit switch it off. `TestErasureNeedsNoSpaceForCopyOfSharedValues` shows the remaining wait, as an expected failure. `TestErasureRemovesSharedValuesUnderRandomShortages` checks that no trained dictionary keeps a purged value. It passed 150 seeds, after it had shown that the first fix did not count the space of new dictionaries.

**Rejected.**

- Dropping a record that the index shows as superseded: its successor may be a delta against it, and `markDead` on an older member reports the missing record as damage.
- Leaving deltas unexpanded: an older member that receives such a snapshot would never remove their bases, not even in a purge.
- Training on the job's output: with two shared values, each dictionary holds only the one that the previous one lacked. Samples are therefore weighted by their uncompressed size.
