# A member with given-up entries affected the others

**Found by** an independent model tester (ST1). After `attest --members-lost`, a returning member let the leader acknowledge writes with one voter of
three, made the majority stop serving, supplied a snapshot of the abandoned branch, and left a member file that blocked a later reboot.

**Cause.** Indexes were compared without their term. The Raft term is no fence, because the member adopts it at once.

**Fix.** Each input has a fence, listed in docs/formats/consensus.md. Member lists are ordered by epoch and index, and in `revctl status` by revision.
The gossip of removed members is dropped.

**The same mistake elsewhere.** The first four were found by reading, and the last in 10 of 3,000 new seeds.

- A returning member told a survivor of a removal that had been given up, and the survivor exited. An empty survivor still believed
  that after the first fix, in 1 of 600 seeds with such removals. It now reopens if a list of a later epoch has its id.
- The quorum rules of recovery reports were ordered by index.
- A given-up voter's probe made the only voter mark its log as lost.
- A second attestation from a member of epoch 0 chose epoch 1 again, so equal terms and indexes named different entries. The epoch now comes from the clock.
- After a snapshot had replaced given-up entries, their hash samples made the member discard its new data.

**Simulation.** Every 13th seed loses a majority of the data, attests, and restarts the lost voters and learners at random. Every acknowledged write
of every seed is checked against the synced logs of a majority. My first version missed the planted acknowledgement bug in 3,000 seeds: the member
compared the leader's probe with its checkpoint and exited first. It needs a probe without entries, as after an eviction from the log cache, which is now a fault.

**A quorum of their own.** A tester then showed that two given-up voters, whose branch had replaced a survivor, learned a term of the new epoch, elected a leader
in it, and passed every fence. Now the highest committed epoch travels and is stored with the incarnations, and a log without an entry of it neither
campaigns nor gets a vote. The suggested rule, that only members of the fence may open an epoch, would deadlock after an interrupted attestation.
Such voters can still serve while no survivor reaches them, and can take over if they return in the moment before the epoch's first commit.
No protocol can prevent the first: they hold a majority of every membership that they know, and see exactly what they would see if the others were merely down, when they must serve.
The second is a race between two quorums with no common member, and a pause before the first commit would only move it. `TestDisconnectedGivenUpQuorumDoesNotServe` is the expected failure.

**A regression.** My first fix also cleared the put limit in the reports of cab6a331, which have no epoch. A tester found that an upgraded leader
then refused all puts in a cluster that had once had an attestation. Those limits now count. Likewise an upgraded member ignored that release's
notices of its removal. It now accepts them once it has applied the removal itself.

**Cost.** Terms after an attestation have 18 digits. In a cluster that had an attestation under cab6a331, the lag and hashes of members of that release
are ignored during a rolling upgrade.

**Tests.** `lossBugs` in planted_test.go, `TestScenarioGivenUpRemovalStopsNoSurvivor`, `TestScenarioGivenUpQuorumElectsNoLeader`, `TestScenarioSecondLossReusesNoTerm`, `TestRulesOfEarlierEpochAreNotPossible`.
