# A message's delay counted as clock skew, and writes were dated before their requests

**Found by** an independent model tester (record).

**How it showed.** All members, on one clock, were paused for 0.85 s, and the leader resumed first. A put got a commit time 0.85 s before it was sent, so a restore to a time before that put kept it.

**Cause.** The leader took the time in each peer's newest message as that peer's clock. That is only a lower bound. After delayed messages, its right clock seemed to be ahead of a majority, and it used their stale time.

**Fix** (`consensus/clock.go`). The leader appends its wall time to the context of each heartbeat, which followers of every release copy into the response. A response that is dated before its heartbeat proves that the leader's clock is ahead, whatever the delay.

| What the leader knows | Time of the entry |
|---|---|
| A majority's clocks have come within 250 ms of its own, by the highest offsets that no round trip has refuted | Its own |
| It is behind a majority, or a round trip proves that it is ahead | The majority's |
| Neither | The entry waits. After 3 s of heartbeats the links count as slow, and it uses its own time |

An entry also waits while the leader has heard from no majority, as after the addition of a second voter. It had no time then, and took that of the previous revision.

**Cost.** 8 bytes in each heartbeat and response. A leader whose clock jumps ahead delays writes by one heartbeat. If every message toward a new leader takes over 250 ms, its first writes wait for 3 s, and a clock that is ahead by less than the delay toward the followers is not noticed: no exchange of messages can show it.

**Tests.** The simulation now requires, in every run without a wrong clock, that no write is dated before its request; the old rule is planted, and random seeds catch it. `TestScenarioPauseOfAllMembersBackdatesNoWrite` and `TestStampSeparatesDelayFromSkew` are scripted.

**Rejected.** The highest offset of the last seconds fails for a longer pause. The highest offset ever seen remembers clocks that were wrong and have been corrected, and would stamp a time in the future, which holds back all later commit times. Trusting the leader's clock until it is refuted does the same in the first heartbeat after a jump.
