# A write through a chain of proxies failed only after a minute

**Found by** an independent model tester (gateway).

**How it showed.** A relay between two proxies passed heartbeats but no requests. A put failed after 60 s, not 7 s.

**Cause.** A sent transaction waited for any proxy that reported a leader, since that applies its own timeout. That proxy had never received it.

**Fix.** The wait ends while the probe that follows a late barrier has been unanswered for 2 s.

**Cost.** On a link so slow that a probe takes 2 s, a write waits beyond 7 s only while large results arrive on that link.

**Test.** `TestSentTxnTimesOutIfProxyAnswersNoProbe` in `internal/upstream`.

**Second round.** Each barrier had one probe. So a put still took 60 s if requests stopped after its answer, or once it had expired after a minute. A session with a proxy now repeats the probe each second until the barrier completes, and both puts fail after 7 s. An answer that took over 2 s ends the repetition: on a slow link every probe would be late, and fail writes that can succeed. There the limit remains a minute until that barrier completes. The selection of the server is unchanged. `TestSentTxnTimesOutIfProxyStopsAnsweringDuringBarrier` shows both cases, and the slow link.
