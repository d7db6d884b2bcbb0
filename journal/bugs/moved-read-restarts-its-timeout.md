# A default read that moved to another member failed later than 7 s

**Found by** a developer, as a remainder of [an earlier fix](proxies-multiply-retries.md).

**How it showed.** A proxy's two members heard their leader but could not send to it. Its connection broke 6 s into a default `Range` or `RangeStream`, which then failed after 13.1 s. It now fails after 7.1 s.

**Cause.** A forwarded read had no timeout of its own, and each member started a new one.

**Fix.** Once its first session has ended, a forwarded default read fails 7 s after its start, provided that the link has had no server that confirms barriers for 3 s. Without that condition, a large list on a slow link would fail too. That covers every unary read that needs a quorum and the count that starts a `RangeStream`, also on a member that forwards its calls.

**Cost.** One timer for each such read. A read that has moved and has taken 7 s also fails if only the barriers are late, as behind an upstream proxy with a saturated link. clientv3 repeats a unary read.

**Limits.** A `RangeStream` that moves after its count has [its own fix](moved-range-stream-restarts-its-timeout.md). The time that a read has waited for the proxy's own copy, memory or a call slot is not included.

**Tests.** `TestMovedDefaultReadKeepsItsTimeout` and `TestMovedReadWaitsBeyondTimeoutForSlowResponse` in `internal/upstream`.
