# A voter that only the leader could not reach was recorded as absent

**Found by** an independent model tester (core).

**How it showed.** Of three voters, the link between the leader and follower F was cut for 35 s. The leader was killed. The other two had never stopped and reached each other, but elected nobody. Five voters did the same after two such links and two kills.

**Cause.** The leader judged absence by its own links. The record exists so that a rebooted member can recover without the absent ones, and narrows the quorums in exchange. Here it cost the quorum of the two followers and gained nothing, because F could have answered a rebooted member.

**Fix.** After 15 s of silence, and while a voter is recorded, the leader pings it through each follower. If one silent voter has answered through all present followers within 30 s, no record is made, and an existing one is cleared. Only a trusted voter answers.

**Safety.** Making and clearing the record are configuration changes, which are safe at any moment. The pings decide only when they happen (`rejoin/doc.go`).

**Cost.** Up to four small messages per election timeout for each pair of a follower and a silent voter. Earlier releases ignore them, so the voter is then recorded as before. If both present voters of three reboot while the link is still cut, they can now wait for the link.

**Tests.** `TestScenarioVotersThatAnswerFollowersAreNotAbsent` and `TestScenarioAbsenceEndsWhenVoterAnswersFollowers`. `TestScenarioVotersThatCannotReplaceRebootedOneAreAbsent` has the cases that still need the record.

**Not enough.** The suggested fix was to skip a voter that any other voter hears. A voter that only sends, is unverified, or reaches only one of two followers is heard too, but cannot help a rebooted member, which would then wait.
