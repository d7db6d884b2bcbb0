# A needed voter dropped its storage and could not fetch a snapshot

**Found by** an independent model tester (core).

**How it showed.** Leader A of three voters was dead. C elected B and needed a snapshot, which fitted only in place of its storage. C dropped that, and both waited for A.

**Cause.** C reopened as an empty member, although its log was verified. It then needed a barrier or a fence, and neither is possible with B alone.

**Fix.** If the storage is empty and the log is verified, the member skips the probes. The last position of that log is its floor, so it votes for B, fetches the snapshot and acknowledges.

**Safety.** The probes only reconstruct the term, the vote and a bound on the acknowledgements, and a verified log has all three (`rejoin/doc.go`). The member still counts toward the minority without data.

**Cost.** None.

**Tests.** `TestScenarioNeededVoterFetchesSnapshotAfterDroppingStorage`. `TestScenarioVoterWithDroppedStorageRefusesShorterLog` checks the floor.

**Rejected.** Refusing the drop without another majority stops writes until an operator adds space.

## The floor across a restart

The floor was first only in memory. I had assumed that storing it needs a new field, but the log's base position can hold it: the log is reset to the floor, stays complete, and is shown to Raft as empty (`TestScenarioNeededVoterRestartsAfterDroppingStorage`). After a reboot the member still counts as empty. `finishFetch` also dropped the storage although the log had caught up during the transfer (`TestStateIsDroppedOnlyForNeededSnapshot`).

## Review

An independent model tester (consensus) found no gap in the argument, and one regression. If no reachable log has the floor, the member rightly refused to vote, but reported no wait and so refused an attestation. It now reports one once a new round of probes stays incomplete (`TestScenarioVoterWithUnreachableFloorReportsWaitAndAcceptsAttestation`).
