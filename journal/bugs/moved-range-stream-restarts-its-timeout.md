# A default RangeStream that moved after its count waited 7 s on each member

**Found by** a developer, as a remainder of [an earlier fix](moved-read-restarts-its-timeout.md).

**How it showed.** A proxy's two members heard their leader but could not send to it. Its connection broke during a `RangeStream`, and again 6 s later. The stream failed 13.0 s after the first break. It now fails after 7.0 s.

**Cause.** Only the count that starts a stream had a timeout across members.

**Fix.** Consecutive attempts that receive no keys share that timeout. The first keys stop it: their attempt needs no quorum to finish, and the client could not resume the stream.

**Cost.** A stream that has moved and has received no keys for 7 s also fails if only the barriers are late, as behind an upstream proxy with a saturated link.

**Tests.** `TestRangeStreamMovedAfterItsCountKeepsItsTimeout` and `TestMovedRangeStreamNeedsNoQuorumAfterItsFirstKeys` in `internal/upstream`.
