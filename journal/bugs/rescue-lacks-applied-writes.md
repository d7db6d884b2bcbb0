# A rescue backup lacked writes that the survivor served

**Found by** an independent model tester (backup).

**How it showed.** A follower's disk filled, the other two members acknowledged 20 more keys and were lost. The survivor served all 20, `snapshot save --without-quorum` exited with 0, and the restored cluster had none.

**Cause.** A member applies committed entries without waiting for its own disk. The rescue ignored its failed checkpoint, assuming that the log file had the same entries, but that had stalled too. Survivors were also ranked by that too short log.

**Fix.** The rescue reads the log together with the writes that are queued for it or in progress. It fails if the result still ends below the applied index.

**Cost.** None.

**Tests.** `TestRescueHoldsWritesThatSurvivorWithFullDiskHasApplied` in cmd/revstore, and `TestTailHoldsEntriesThatWaitForDisk` in internal/consensus.

**Wrong lead.** `applyQueue.unstable` looks like the missing entries, but it drops each one when it is queued for applying, and those are the ones that matter.
