# A damaged member never repaired itself on a half-full disk

**Found by** an independent model tester (disk).

**How it showed.** A member on a disk that was 57% full moved its data to `damaged/`, and then failed every snapshot for lack of space. `revctl status` showed no problem.

**Cause.** `damaged/` was removed only once the member served, and a fetch counted only the live storage as space that it could free.

**Fix.** If a snapshot does not fit, the damaged storage is removed, and the damaged log too if that is needed, provided that this makes it fit. That happens only after a leader has asked for the snapshot and a member has offered it, so the damaged data is never the only copy. A snapshot that still does not fit is reported as a problem.

Two related faults were found in the code:

- A crash while a member dropped its outdated storage left a partial directory, which counted as damage. The directory is now renamed first.
- A start whose checkpoint was ahead of its log needed space for a new log file, which a full disk lacks. The obsolete files are now truncated first. A log of a single file still needs 1 MiB.

**Cost.** The damaged files can be gone before the member has caught up.

**Tests.** `TestScenarioDamagedDataYieldsToSnapshot` and `TestScenarioSnapshotThatDoesNotFitIsReported` in internal/simulation, `TestDroppedStateSurvivesCrash` in internal/replica, and `TestLogBehindCheckpointIsResetOnFullDisk` in internal/consensus.
