# An excluded candidate could be elected with too many absent voters

**Found by** an independent model tester (fixes of consensus), by reading. The [fix for a stalled voter](stalled-absent-voter-blocks-healthy-one.md) caused it.

**How it showed.** Only in a scripted simulation. Four of nine voters were recorded as absent, so a quorum may contain two of them. An absent candidate had the vote of a second one when a delayed message excluded it as stalled. The late vote of a third then elected it, with only two present voters. Recovery after a loss of data does not cover such a quorum, so it could miss that leader's term.

**Cause.** When the next campaign was due, `tickElection` cleared the admitted absent voters, and only then found that the member may not campaign. Raft stayed a candidate and kept the votes. With fewer than nine voters a quorum contains at most one absent voter, which is the candidate itself.

**Fix.** A candidate or pre-candidate keeps its admissions unless a new campaign replaces the open one.

**Cost.** None.

**Test.** `TestScenarioExcludedCandidateCountsNoFurtherAbsentVoter`.

**A related suspicion that was no bug.** `handleCommitted` raises the commit index and not the term, so the member can later acknowledge that index to a deposed leader whose log differs there. By reading, that commits nothing: the quorum that elected the successor left the old term before any such acknowledgement, so one of its members would have had to hold the deposed leader's entry when it voted. Unlike a snapshot, the message skips no entry of a later term, so forwarded writes are still resent.
