# A write through a chain of proxies still timed out behind large results

**Found by** an independent model tester (clients), in the [earlier fix](proxy-write-timeout-behind-large-results.md).

**How it showed.** Large results filled the slow link of a proxy. A small put through that proxy succeeded after 12 s, but through a second one that was chained to it, it failed after 7 s.

**Cause.** A proxy kept waiting only while its own stream had a large result. The second proxy saw none. Many small results had the same effect without a chain.

**Fix.** A sent transaction waits up to a minute for a proxy that has a leader, since that applies its own timeout. The sizes of results are added up.

**Cost.** If such a proxy sends heartbeats but no result, a client without a deadline gets its error after a minute.

**Test.** `TestSentTxnTimesOutOnlyIfNoResultsCanDelayIt` in `internal/upstream`.
