# While a follower's disk was full, the leader never erased its log

Found by an independent model tester at cab6a331 (ST11).

**Symptom.** A deleted Secret left the healthy follower, and stayed in the leader's log for as long as it was observed.

**Cause.** The erasure waits for followers that are catching up, and a follower counted as one while it answered heartbeats.

**Fix.** The wait ends after 20 s in which the needed index does not advance and no snapshot is in transfer, and after 30 minutes in any case.

**Test.** `TestScenarioExpiryErasesLogBesideFollowerWithoutProgress` in internal/simulation.

**Cost.** A follower that is stalled during an erasure needs a snapshot. One whose snapshot takes over 30 minutes can need a second.
