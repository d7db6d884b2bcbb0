# A voter with a full or hung disk was never recorded as absent

**Found by** an independent model tester (core).

**How it showed.** Two of five disks were filled or frozen. After 35 s a third member rebooted, and no write succeeded again. Its status said `unreachable: none`. With the two killed instead, writes resumed. Three voters needed one such disk.

**Cause.** The leader measured absence by heartbeat responses, which need no disk. The two could neither commit a barrier nor store a fence term, so they were of no more use to the rebooted member than dead ones.

**Fix.** A member that has spent 5 s in one write of its log sends that duration before each heartbeat response. The leader treats 30 s like a silence of 30 s, and keeps the record until the stall ends. It [makes none](uncommitted-absence-blocks-majority.md) while a present voter is stalled too: that record could not commit, and would exclude whichever voter recovers first. A waiting member names the stalled reporters.

**Safety.** Only the times at which the record is made and cleared change (`rejoin/doc.go`).

**Cost.** A stalled voter now has the [price of an absent one](absent-voter-of-three-cannot-replace-another.md). Of three voters, it no longer confirms reads once it is recorded, and if a second voter fails before the disk recovers, the cluster waits for that one. Before, a reboot stopped writes until an operator had repaired the disk. Earlier releases neither send nor read the duration.

**Tests.** `TestScenarioStalledVotersAreRecordedAsAbsent`, `TestScenarioStalledMajorityRecordsNoAbsence` and `TestScenarioWaitNamesStalledVoter`.

**Rejected.** The suggested fix was to clear the record when the voter acknowledges an entry. Raft sends none to an absent voter whose responses the leader drops, which is always so among three. Listing the reporters below the fence term names nobody while the old leader stays in office, since no fence is chosen then.
