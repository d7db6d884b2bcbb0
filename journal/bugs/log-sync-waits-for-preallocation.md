# Every member stopped committing while it prepared its next log file

**Found by** an independent model tester (lease fixes). The previous release has it too.

**How it showed.** With syncs of 50 ms and 300 writers of 20 KB values, a new cluster committed nothing for 5 s, and renewed leases of 5 s expired.

**Cause.** Preallocation syncs every 256 KiB, so that it does not delay the log's own syncs, and thus needs 128 syncs for a file. Writes outran it. At twice the file size, `Sync` waits for the next file, and all members get there together.

**Fix.** While `Sync` waits, the preallocation omits its intermediate syncs. They protect only that caller.

**Test.** `TestSyncThatNeedsNextFileWaitsForFewSyncs` in `internal/wal`.
