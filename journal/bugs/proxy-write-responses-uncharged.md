# A proxy received the responses of writes before it had memory for them

**Found by** an independent model tester (area: stress).

**How it showed.** 1,000 concurrent conflicting updates of a key of 1,400 KiB took a proxy with a budget of 256 MiB to 401 and 965 MiB.

**Cause.** The member concatenated its waiting results into one `ExecuteTxnsResponse`, and the proxy decoded all of it before it reserved memory for any.

**Fix.** The member sends each reserved result as a message of its own, as a part of [bounding those results](txn-stream-results-uncharged.md). The proxy refuses results beyond its share for waiting ones. Three runs of the same load peaked at 79 to 126 MiB.

**Still open.** The proxy reads its stream without backpressure, so a result beyond that share fails with `the transaction was applied, but its ranges cannot be returned`: 3 of 3,000 calls in one of the three runs. On a host with a load average above 100, 2,096 to 2,425 calls also reached the proxy's timeout, while a member answered all 3,000 directly. The cause of that was not traced. Waiting for memory before the next receive was not tried, since one client that does not read would then delay the writes of all others.

**Cost.** More messages between a member and a proxy.

**Test.** None of its own. `TestResultsOfAllTxnStreamsAreBounded` in `internal/api` covers the member's limit, but not the size of a message.
