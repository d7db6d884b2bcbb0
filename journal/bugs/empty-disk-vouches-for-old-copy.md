# An empty disk vouched for an old copy

**Found by** an independent model tester.

**Cause.** An empty reporter used up the minority that may have lost data, so the copy counted as intact. But the voters had grown, and that minority was larger.

**Fix.** A reporter that knows of its loss counts for nothing. That includes a lost log, which vouched as a second unverified disk.

**Cost.** A power loss of all with one empty disk needs an attestation.

**Tests.** `TestScenarioSecondLossHidesNoOldCopy`, `TestScenarioEmptyFormerVoterHidesNoOldCopy`, and a planted bug.
