# The advice ignored evidence that a member had

**Found by** independent model testers (ST3, K29, K62, and a start on a wrong directory).

| Symptom | Cause | Fix |
|---|---|---|
| Empty voters advised a backup beside a learner with every write | `findObstacle` tested for data before it compared the learners | It compares all logs first |
| A member that returned to its original directory was advised to attest it, and 20 writes were lost | An unverified start raised its incarnation, which overwrote the peers' proof | A member's last *active* incarnation travels beside the newest. One of another directory records a loss |
| A start on an empty directory, without a vote, marked the intact log as lost | Any higher incarnation counted as a loss | One that was never active only makes the log unverified |
| A learner advised `--members-lost`, and accepted it without effect | The advice ignored the role | It points to the voters |
| With one endpoint, `attest --yes` accepted a copied directory | The evidence only changed the question | It needs `--latest-copy` |
| `attest` reported "no member waits" in the middle of an outage | A wait is reported only after five election timeouts, and never by c534272 | It looks for a quorum, asks again, and names both causes |

**Rejected.** Taking a changed token of the location file for a loss, as the review suggests. That is the third row again: the token also changes at a
start without the mount. It also misses a return to another machine.

My first version let the member itself announce its activation, which a peer that is cut off just then never learns. Marking it at the first barrier would
let a leader without a quorum do so. Hence the second barrier. A member that restarted twice then took its own earlier number for that of
another directory, in about 1 of 200 seeds, so it stores those numbers.

**Cost.** An unverified start takes one more probe, commit and sync of the incarnations. Messages grow by 16 bytes only while a member probes. A runbook that
attests a copied directory needs the new flag. If the other run was one of cab6a331, every number counts as active, as before.

**Tests.** `TestScenarioEmptyVotersAdviseRescueOfLearner`, `TestScenarioRebootedOriginalMachineCannotBeAttested`, `TestScenarioStartOnEmptyDirectoryKeepsLogIntact`,
`TestMergeReportsOnlyActiveIncarnationOfOtherDirectory`, `TestAttestOfIntactDisksResumesBareMajority`.
