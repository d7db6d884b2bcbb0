# A slow backup kept every file that was written after it began

**Found by** an independent model tester (disk).

**How it showed.** A member with 60 MiB of data on a disk of 1.5 GiB sent a backup to a client that read 640 KiB/s. Disk use grew with every put although history expired after 3 s, and after 700 MiB all puts failed. Canceling the backup freed 810 MiB.

**Cause.** A snapshot referenced the engine's set of files, and each set keeps all its successors open, which only views need. The retained bytes then suspended expiry too. The source of a snapshot transfer had the same fault.

**Fix.** A snapshot counts a reference on each of its own files.

**Cost.** Each read of a snapshot takes the engine's mutex twice more.

**Test.** `TestSnapshotRetainsOnlyItsOwnFiles` in internal/storage/segment.

**Nearly missed.** The set's reference also kept the buffer of the active log file from being reused under a read. Each read now holds the current set for its duration.
