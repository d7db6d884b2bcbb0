# A write through a chain of proxies failed only after a minute

**Found by** an independent model tester (gateway).

**How it showed.** A relay between two proxies passed heartbeats but no requests. A put failed after 60 s, not 7 s.

**Cause.** A sent transaction waited for any proxy that reported a leader, since that applies its own timeout. That proxy had never received it.

**Fix.** The wait ends while the probe that follows a late barrier has been unanswered for 2 s.

**Cost.** On a link so slow that a probe takes 2 s, a write waits beyond 7 s only while large results arrive on that link. If requests stop after the probe of a barrier that is still incomplete was answered, the limit remains a minute.

**Test.** `TestSentTxnTimesOutIfProxyAnswersNoProbe` in `internal/upstream`.
