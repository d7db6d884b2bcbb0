# An export did not notice writes that arrived while it ran

**Found by** a model's reading of the code, as a lead.

**How it would show.** An API server that still ran got acknowledgements for writes that the exported file lacked, and the export exited with 0.

**Cause.** The export saved a backup, and relied on the operator to have stopped every writer.

**Fix.** It watches for writers for 12 s, raises an alarm under which the cluster refuses writes, saves the backup, and checks that the alarm still stands. The alarm stays until `revctl export --abort`.

**Cost.** 12 s, and an export of a running cluster needs cluster version 3.

**Tests.** `TestExportRefusesClusterWithWriterAndFailsNoWrite`, `TestExportedClusterRefusesWritesUntilAbort` and `TestFailedExportLeavesNoFileAndNoFence` in test/backup.

**What failed.** The first fix made the alarm a rule of cluster version 2. An independent model tester (operator's tools) showed that members of the previous release then acknowledged writes which upgraded members refused.
