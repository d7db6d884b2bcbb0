# After a full power loss, a majority waits for the other voters (open)

**Found by** the design of the [rejoin protocol](../rejoin-protocol.md).

**How it shows.** All five voters lose power, and three or four return. They serve nothing until the rest return or an operator attests their disks. No data is lost.

**Cause.** A member cannot tell a reboot from a return of an earlier copy of its disk, and the fault model allows such a copy on a minority.

**Why no fix is possible.** Take two histories. In both, D and E were cut off, all five lost power, and C, D and E return.

| | Before the power loss | C's disk at its return |
|---|---|---|
| 1 | No write was made during the partition | Intact |
| 2 | A, B and C acknowledged a write | A copy from before that write |

The three disks hold the same bytes in both, so the members must act alike. If they serve in the first history, they lose an acknowledged write in the second, where only one disk was faulty. With four returning, take A and B as the holders beside C, with B and C rolled back, which is still a minority. Only information from outside the disks can separate the histories, and `revctl member attest` supplies it.

**Test.** `TestMajorityServesAfterFullPowerLoss` in `internal/simulation` is expected to fail. `TestScenarioRollbackInsideQuorum` runs a history like the second.
