# A healthy follower is slow because its leader's links are

**Found by** `TestScenarioSlowLeaderIsReplaced/narrow_links`, once other changes had moved its random sequence. It then failed for 2 of 32 seeds.

**Cause.** A follower and the majority judge the same queue on the leader's links. One follower could conclude that it was slow an evaluation before the accusations had arrived. That verdict outlasted the leader, for a hold
duration that had doubled if the member had been slow before, and its proxies left it.

**Fix.** A network verdict that is younger than the evidence, 800 ms, is withdrawn when a majority accuses the leader under which it was reached.

**Test.** The same one, unchanged. All 32 seeds pass.
