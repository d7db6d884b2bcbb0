# Writes through a proxy failed for a second after its member went silent

**Found by** an independent model tester (area: record).

**How it showed.** 45 of 150 puts that began after the member's pause had an unknown outcome.

**Cause.** Silence is detected after a second, and a write that was sent cannot be repeated.

**Fix.** A write that finds the connection silent for 25 ms sends a health check, and waits for any byte. Holding writes only behind an unanswered one was the first idea, but it always loses the first write.

**Cost.** A write on an otherwise idle connection takes one more round trip to the member. Writes in the first 25 ms of a silence still have an unknown outcome.

**Test.** `TestWriteThatBeginsAfterServerWentSilentSucceedsOnAnother` in `internal/api`.
