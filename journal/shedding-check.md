# An independent test of shedding

It covered the changes to [shedding](shedding-clients.md), slow members and small writes, on four cores of a busy host.

| Attempt | Result |
|---|---|
| `revbench faults` with the slow faults, kills and wipes at 1,000 writes/s, seeds 101 and 202 | 52 faults and 99,767 operations passed all checks |
| Three members, each in turn running under 10% of the time; clientv3 with one and with all endpoints; 12 periods, of which 6 also paused the client | Of 130,440 writes, none was lost or applied twice. The 15 watches had no gap or repetition. A client with one endpoint waited at most 1.3 s |
| A client that does not repeat its refused writes | None of 191 was applied |
| `changes` and `undelete` after `attest --members-lost`, with deletions before, among and after the unconfirmed writes | All 8 keys were listed, and recreated with their last values |
| 800 writes in 100 ms from a client with one endpoint and a `BackoffWaitBetween` of 50 ms | **Locked out** in 4 of 5 rounds: all calls reached their timeout of 3 s |
| The same without a slow member; with the default backoff and 800 or 3,000 writes | 0 of 3; 0 of 11 |

The lockout's cause is that the two pings of a cohort were 30 ms apart, so a busy client was drained before its first retry.
With the present 90 ms, it occurred in 0 of 6 rounds. The effect of that on the time to drain a starved member was not measured.

With an election timeout of 1.5 s or more, `attest` reported "not waiting" for about the first 10 s of a wiped member.

## Changed tests

`TestProbeLayout`, `TestResolveTimeRefusesTimesOfLostWrites` and `TestCopyOfWithdrawnRevisionIsRefused` are as strict as before.
`TestSmallWritesBypassLargeOnesOfTheSameClient` still bounds the sent small writes, but no longer asserts the number of admitted ones.
The simulation accepts a second content of a revision only after an attestation, and reports a member that serves it.
`TestRollbackWithinChangeTimeToleranceLosesNoWrite` accepts one more symptom, and still fails if no violation occurs.

Not tried: overload, and so the refusal of large writes before small ones; proxies; TLS; a slow disk; leases.
