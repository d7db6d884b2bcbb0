# A graceful stop of a proxy's member failed its queued lists

**Found by** an independent model tester (gateway). It was a regression of an [earlier fix](proxy-lists-wait-for-memory-without-leader.md).

**How it showed.** During a rolling restart, 126 to 166 of 240 concurrent `RangeStream` calls failed as not sent. clientv3 does not repeat them.

**Cause.** A call expired if it had waited 3 s and the link had no session at that instant. During a change of the server, each expired call passed its memory to the next, so the whole queue failed.

**Fix.** The link must also have received nothing from a server with a leader for 3 s. That covers the queue for slots and a member that forwards.

**Cost.** After the start of an outage, a queued call can fail up to 3 s later.

**Test.** `TestQueuedCallExpiresOnlyAfterOutageOfRetryPeriod` in `internal/upstream`.
