# `member attest` was advised although no member was missing

**Found by** an independent model tester (record).

**How it showed.** After a power loss of all five members, with two starting 3 s late, the log said `(unreachable: none)` and printed the command, which can lose writes. The cluster recovered by itself within a second.

**Cause.** `describeWait` gave a reason for as long as the member was probing, and every reason came with the command.

**Fix.** A wait reports whether the member hears all voters. If so, the command appears only after that has lasted for 10 s, because one-way partitions can still need it.

**Cost.** An operator sees the command 10 s later in that case.

**Test.** `TestScenarioAttestationIsSuggestedLateIfNoMemberIsSilent`.
