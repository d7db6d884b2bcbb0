# Each proxy multiplied a failing read's duration by four

**Found by** independent model testers (areas: record, leads).

**How it showed.** Without a majority, a read failed after 0.8, 3.8, 16 and 65 s through one to four proxies. A member's timeout of 7 s became 29 s through one.

**Cause.** `Link.runCall` repeated every Unavailable error four times, including a timeout and the final answer of another proxy.

**Fix.** A call is repeated if its session has ended. On an open session, only a member's refusal in the call's first 3 s is. A deadline of 7 s on the whole call was rejected, because a large list on a slow link may take longer.

**Follow-up.** A read whose member died late in its wait [started another on the next](moved-read-restarts-its-timeout.md).

**Test.** `TestFailedReadIsRepeatedOnlyOnMemberThatRefusesItQuickly` in `internal/api`.
