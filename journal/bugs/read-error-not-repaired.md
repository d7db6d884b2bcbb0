# A read error made a member exit at every start

**Found by** an independent model tester (disk).

**How it showed.** With EIO on every read of one storage or log file, a member exited at each start until its directory was emptied. A wrong checksum in the same file was repaired.

**Cause.** Only a fault in a mapping counted as damage. The error of a read call was returned as it was.

**Fix.** EIO, EBADMSG and EUCLEAN from opening or reading a file of the storage or the log count as damage, also while a snapshot or backup verifies it.

**Cost.** A transient read error can cost a snapshot. This fix at first ignored whether another copy exists, which was [a worse bug](read-error-discards-intact-data.md).

**Tests.** `TestReadErrorIsCorruption` in internal/wal and in internal/storage/segment.
