# An expensive write waited without a timeout

**Found by** an independent model tester, from a reproduction that exceeded its 170 s on a loaded host.

**How it showed.** 12,000 writers without a deadline each compared 20,000 keys. The members applied about 100 of those writes a second, as c534272 does, so
the last ones were answered after 100 s or more. No lease was lost.

**Cause.** Ordinary writes are refused after 5 s in their queue. The queue of expensive writes had no limit.

**Fix.** It has the same 5 s, less the time that the call has spent on relays.

**Test.** `TestExpensiveWriteIsRefusedAfterItsQueueTimeout` in `internal/api`.
