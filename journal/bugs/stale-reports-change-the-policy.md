# A minority could change the retention or the quota

**Found by** an independent model tester (remainder). That a minority could also lengthen the window or lift the quota was a lead from reading.

**How it showed.** Two of five voters with `--history-retention=1s` were stopped to correct the flag. When a third was restarted with it, the window dropped to a second, and history was gone for good.

**Cause.** `getMajorityPolicy` counted each voter's last report, however old. It also took the lowest value that a majority allowed, so with two of three voters running, the higher flag of one of them won.

**Fix.** Only current reports of connected voters count. The value in force moves down only as far as a majority's flags are lower, and up only as far as a majority's are higher. The first change alone would have made the second fault worse: every restart of a correct member would have let one wrong flag lift the quota.

**Cost.** With voters down and unequal flags, a new value can wait for their return. The leader decides this before it proposes, so no format changes.

**Test.** `TestPolicyChangesOnlyForMajorityOfRunningVoters` in internal/replica. Four of its cases failed before.
