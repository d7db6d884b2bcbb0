# Any number of short scans could hold their buffers at once

**Found by** heap profiles of `test/resources` with a budget of 256 MiB and `-scale 3`, after one run at the default scale had peaked at 346 MiB. That run had no profile, so this is not known to be its cause.

**How it showed.** One heap had 50 MiB in the arenas and tasks of `RangeStream`'s loaders, although only five scans could have a slot. Others had 22 to 30 MiB in the channels of `ExecuteTxns` streams, and 14 MiB in the queue of proposals.

**Cause.** A scan of up to 128 KiB needs no slot, and its arena grows to twice that. Such scans normally end at once. Near the memory limit the garbage collector delays their allocations, so up to 1,024 can be in progress. Each `ExecuteTxns` stream allocated a channel for 4,096 results, and 16,384 renewals could be pending, whatever the budget.

**Fix.** Beyond four running scans for each processor, a scan needs a slot whatever its work. The channel has the size of the member's limit on running transactions. Pending renewals count 1 KiB each against the share of pending writes, and further ones wait in their streams.

**Cost.** In such a burst, short scans queue with pages of up to 4 MiB.

**Result.** With 256 MiB and three times the test's clients, 2 of 8 runs exceeded the budget before this fix, and none of the next 8, whose highest peak was 253 MiB. That margin is small: the 1,024 calls that every budget allows, and the command that is encoded from each request, have no share.

**Test.** `TestShortScansThatRunAtOnceAreLimited` in `internal/api`.
