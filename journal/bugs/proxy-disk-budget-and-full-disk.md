# A proxy exceeded its disk budget, and waited ten minutes after a full disk

**Found by** an independent model tester (area: proxy).

**How it showed.** Loading `/registry/` beside a copy of `/registry/pods/` took 180 MiB with a budget of 100. A disk that was full for 3 s left the proxy without a copy for 10 minutes.

**Cause.** A load did not count the copies that it would replace, although they stay until it ends. ENOSPC had the retry delay of a range that exceeds the budget.

**Fix.** If both do not fit, the load retires the inner copies and starts again. After ENOSPC the delay doubles from 1 to 30 s.

**Cost.** In that case the inner ranges arrive with whole values during the load. A range that never fits the disk is tried every 30 s.

**Test.** `TestWiderRangeAndTheCopiesThatItReplacesShareTheDiskBudget` and `TestLoadIsRepeatedSoonAfterDiskWasFull` in `internal/mirror`.
