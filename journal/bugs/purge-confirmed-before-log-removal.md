# A purge was confirmed before the log's files were removed

**Found by** an independent model tester (core).

**How it showed.** With one `unlink` delayed, `revctl purge --all` reported that every member had erased the values. A member that was killed then still had one in a log file.

**Cause.** `EraseLog` checked only the log's first index. That rises before the truncation is synced, and another goroutine removes the files afterwards.

**Fix.** It also requires that no truncated file is left that will not be recycled. The log forgets such a file only after its directory is synced.

**Cost.** A purge is confirmed up to 50 ms later.

**Test.** `TestErasureIsConfirmedOnlyOnceLogFilesAreRemoved`.
