# The results of `ExecuteTxns` were outside the memory budget

**Found by** an independent model tester (area: stress), in heap profiles of `test/resources`, which exceeded its bound in 1 of 20 runs and failed a run of CI with 635 MiB against 512.

**How it showed.** 64 streams each sent 4,096 transactions whose failed comparison returns 15 KiB. A member with a budget of 256 MiB reached 329 to 805 MiB.

**Cause.** A result of up to 16 KiB has no reservation, and the only limit was 4,096 running transactions for each stream. Results with and without a reservation were concatenated into one message, whose last buffer decided whether any of it counted as unread. After a cancellation, the pending callbacks retained the channel with all results.

**Fix.** A running transaction holds a slot of a semaphore that all streams share, with one slot for each 16 KiB of the share for results. A stream takes slots only while it can queue results, and checks that again after its wait. Each reserved result is a message of its own. The results of an ended call are dropped.

Counting the actual bytes of results was rejected: they are known only after the apply step, when thousands more are already in the log.

**Cost.** A member runs at most 1,024 streamed transactions at once with a budget of 512 MiB, and 16,384 from 8 GiB on. Further ones wait in turns. The same load now peaks at 182 MiB.

**Test.** `TestResultsOfAllTxnStreamsAreBounded` in `internal/api`.
