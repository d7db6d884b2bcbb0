# A late renewal was sent to a member that was stalled too

**Found by** an independent model tester (area: fixes of memory, leases and listeners).

**How it showed.** With the logs of the leader and of one follower of five stalled, up to 8 of 15 leases of 3 s expired, in half of the runs.

**Cause.** The `Renewer` that takes late renewals kept its randomly selected member as long as that had a leader. It left a stalled one only when a read barrier had been late for 2 s.

**Fix.** It leaves a member that has not answered a renewal within 250 ms, repeats the unanswered renewals on the next, and tries the members that it has left last.

Abandoning the stream after a fixed timeout would not do: when all members are slow, a member with a full disk would never get an answer. So the old stream's responses still count during its drain of 2 s, and the timeout doubles with each change. It returns to 250 ms after 10 s without one.

**Cost.** When all members are slow, and in an election, the second link reconnects a few times, and each time its pending renewals are proposed again.

**Tests.** `TestFallbackLeavesMembersThatDoNotAnswerRenewals` and `TestRenewalThatTwoStreamsAnswerHasOneResult` in `internal/api`.

`TestRenewalTimeoutDoublesWhileAllServersAreSlow` and `TestResponseOfLateServerCountsOnce` in `internal/upstream` came later. Each fails when its line is removed.
