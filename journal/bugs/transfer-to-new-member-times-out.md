# A leadership transfer to a member that had just joined timed out

**Found by** `TestEtcdctl/members` in test/differential, which failed in 3 of 140 runs.

**How it showed.** `etcdctl move-leader` to a newly promoted member failed after 7 s, and a third member led.

**Cause.** From reading the code; the failure is too rare to trace. A starting member dials its peers while its replica opens, but answers 503 until that has finished. The peers had dialed it in vain since its addition. Its connection ended their retry delay too early: they got one more 503, and then waited for up to a second. In that time it could be promoted and receive the transfer, and their votes were dropped. `MoveLeader` then waited for the target although the election was over.

**Fix.** A peer that answers 503 while its own connection is open is dialed every 10 ms. If the target still loses its election, `MoveLeader` asks the winner to transfer to it, and after three lost elections returns an error that names the leader.

**Cost.** One new control message, which earlier releases ignore.

**Tests.** `TestStartingPeerThatHasDialedIsRetriedWithoutBackoff` and `TestScenarioTransferContinuesAfterLostElection`.

**Wrong guess.** That a peer's connection should trigger a redial. It already did, and that redial was the one that came too early.
