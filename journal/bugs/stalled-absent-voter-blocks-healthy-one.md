# A returning voter that could not acknowledge kept a healthy one from counting

**Found by** an independent model tester (leads).

**How it showed.** Two of five voters were recorded as absent, and a third died. Both absent voters returned, and the first filled its disk. Three healthy voters committed nothing for as long as that one ran.

**Cause.** A quorum may contain one absent voter, and the leader enforces that by dropping the responses of all but the first. That one's heartbeat responses kept the leader in office, and the entry that clears the record needed its acknowledgement.

**Fix.** A leader steps down if nothing has committed for five election timeouts, the absent voter that it counts lacks entries, and another answers. It first names the stalled voter to all members, and for five election timeouts no campaign counts that one.

**Safety.** Every term still counts one absent voter, and the exclusion only drops messages (`rejoin/doc.go`).

**Cost.** Writes resume after 2 s and one election. A voter that is [catching up](returning-voters-alternate.md) does not count as stalled. Earlier releases ignore the message, and may count the stalled voter again.

**Tests.** `TestScenarioStalledAbsentVoterYieldsToHealthyOne`, which also fails with a resignation alone, and `TestScenarioAbsentVotersNeverCountTogether`. `TestAbsentLeaderIsItsOnlyAdmittedVoter` covers a leader that is itself the stalled voter, which the first version missed.

**Rejected.** Exchanging the voter within the term is unsafe: Raft keeps the first one's acknowledgements, so the leader and both absent voters commit an entry. That variant is planted for the second scenario.
