# The only voter erased its intact data when its identity file was damaged

**Found by** an independent model tester (consensus).

**How it showed.** One voter and one learner that was behind; one bit of the voter's `identity` flipped. The voter took its id from the learner, deleted `replica/`, and waited for a leader that could not exist. The writes that the learner had missed were in no file.

**Cause.** The refusal applied only if `--initial-cluster` listed nobody else, and a learner counts there. `storeIdentity` then removed the state as being of unknown origin. With more voters it did the same, before any replacement existed. The check before a quarantine, `IsSoleMember`, also counted learners.

**Fix.** `adoptCluster` refuses if the identity is lost and the list has no other voter. In any other cluster the state is marked as damaged, so it moves to `damaged/` and stays there until the member has caught up. The check before a quarantine is now `IsSoleVoter`, which also covers a stale list from the peer.

**Cost.** The repair of a damaged identity needs the space of any other repair.

**Tests.** `TestSoleVoterWithDamagedIdentityKeepsItsData`, `TestDamagedIdentityNeverFoundsCluster`, which required the removal and now requires the marker, and the case with a learner of `TestScenarioSoleVoterRefusesToStartWithoutItsLog`.
