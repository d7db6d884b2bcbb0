# Reads failed for lack of memory while earlier responses were advancing

**Found by** `TestForwardedResponsesStayWithinMemoryBudget`, on an overloaded host. The test was then given two retries, which a review of changed tests objected to.

**How it showed.** Reads failed with `too many large responses are in progress`, which clientv3 does not repeat, although no client had stalled.

**Cause.** A waiting read took only a grant as progress. Two or three responses fill the share, so it failed whenever each of those took over 7 s, whether the cause was the processor, the upstream server or a slow link.

**Fix.** A read also keeps waiting while a holder scans, transfers, or waits for its upstream server. An unlimited wait [had been rejected](../memory-budget.md#the-timeout-for-memory), so it ends after eight timeouts without a grant. The test has no retry again.

**Cost.** Behind a client that reads slowly, a read fails after 56 s instead of 7 s, unless its own deadline is earlier.

**Test.** `TestReadWaitsBeyondTimeoutWhileEarlierResponsesAreInProgress` in `internal/api`. Fourteen copies of the strict test on one processor did not show the failure again before the fix.
