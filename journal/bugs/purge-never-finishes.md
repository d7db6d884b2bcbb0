# A purge never finished, and stopped all expiry

**Found by** an independent model tester (disk).

**How it showed.** With 50,000 copies of one value in 2 MiB, a purge on an idle member with 773 MiB free never finished. No later history expired, so puts of one key raised NOSPACE. The hourly erasure runs the same jobs.

**Cause.** A [merge](merge-fills-disk.md) that did not fit recorded a shortage for all rewrites, including the erasure's. The erasure itself took any dictionary that it did not affect, even one without the value. Expiry stands still during an erasure, however long that is blocked.

**Fix.** No merge runs during an erasure. Its rewrites [choose their dictionary by samples](expiry-expands-shared-values.md). A rewrite that would take the reserve blocks only its own file, until the free space has grown by a quarter or the next erasure starts, and expiry continues meanwhile.

**Cost.** A file that is rewritten for its dead records now keeps its dictionary, so an erasure may copy it twice. A purge still waits for space if a new dictionary cannot hold the shared values of a file.

**Tests.** `TestErasureOfSharedValuesFinishes` and `TestExpiryContinuesWhileErasureDoesNotFit` in internal/storage/segment.

**Rejected.** Keeping the old dictionary with its unreferenced bytes zeroed would never grow a record. But different live values can refer to adjacent parts of a purged one, which would then stay readable.
