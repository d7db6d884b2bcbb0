# Every default read timed out while writes filled the links

**Found by** an independent model tester (consensus).

**How it showed.** With 64 writers on links of 20 Mbit/s, the leader was stable and every put succeeded within 2 s, but 70 of 70 default reads failed after 7 s.

**Cause.** A ReadIndex round was repeated after at most 800 ms, and only the answer to the newest round counted. Its heartbeats waited longer than that behind the appends, so every answer came too late.

**Fix.** Each read records the first round that it joined, and the answer to that or any later round confirms it. Such a round started after the read arrived, which is all that linearizability needs. A change of the leader or the term still ends all rounds.

**Cost.** None.

**Test.** `TestLateAnswerConfirmsOnlyReadsThatPrecededItsRound`.

**Not changed.** The fence of the rejoin protocol also drops reports after 800 ms, but it measures from their arrival, and runs only without a leader, when no appends fill the links.
