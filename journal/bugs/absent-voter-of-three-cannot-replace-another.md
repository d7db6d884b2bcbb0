# Of three voters, one that was absent cannot replace another (open)

**Found by** an independent model tester (core).

**How it shows.** Of A, B and C, the last is down for 35 s. B is killed, and then C starts. A and C elect nobody until B returns or an operator attests that it is lost. No data is lost.

**Cause.** C is [recorded as absent](../rejoin-protocol.md#running-on-a-bare-majority), which leaves A and B as the only quorum.

**Why the wait can only be moved.** C has been down for 30 s in both histories.

| | Then | B sees |
|---|---|---|
| 1 | A reboots | A is unreachable, and returns with an unverified disk. C is silent |
| 2 | B is cut off. C returns, and A and C acknowledge a write. C stops, and A returns from an earlier copy | The same |

If A and C may serve in the second history, then A and B must wait in the first, or the write is lost with one faulty disk. So one of the two pairs waits.

| Option | Result |
|---|---|
| Count C in a quorum | Loses that write. `TestScenarioAbsentVoterOfThreeCommitsNothing` shows it as a planted bug |
| Record no absence among three voters | While C is down, every reboot of A or B stops the cluster until C returns, and so does every restart on a file system that is never verified. C may be down for days |
| Let C pair with only one of A and B | Keeps half of each wait, and an operator cannot predict which |
| Let B's knowledge expire, and count C afterwards | Makes safety depend on clocks, which a paused machine stops |
| **Keep the record** | A reboot of B ends the wait by itself. Only a lasting loss of B, before C has returned, needs an operator |

**Test.** `TestAbsentVoterOfThreeReplacesFailedOne` in `internal/simulation` is expected to fail.
