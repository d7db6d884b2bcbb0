# Leadership moves between equally slow members

**Found by** the runs for T38.

**How it showed.** With all members running 10% of the time the leader changed about once a minute, and with all links stalling up to three times in 5 minutes. No answer was wrong.

**Cause.** A leader that lagged, or whose log write seemed to stall, transferred without a comparison with its successor. After a takeover, a leader counted as healthy whenever the candidates were as slow.

**Fix.** A starved leader transfers to no starved voter, and a successor is healthy only if it is faster than its predecessor was. [The designs](../equally-slow-members.md).

**Tests.** `TestStarvedLeaderTransfersToStarvedVoterOnlyForAnotherFault`, `TestLeaderAsSlowAsItsPredecessorAllowsNoSecondTakeover` and `TestScenarioLaggingLeaderOfStarvedVotersKeepsLeading`.
