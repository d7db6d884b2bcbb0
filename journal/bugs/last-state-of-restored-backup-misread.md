# A restored cluster misread the backup's last state by time, and refused it by revision

**Found by** an independent model tester (backup).

**How it showed.** After `snapshot restore --at`, the time of the backup's last write read the rewound state, so an operator who had gone back too far was told "Nothing to restore". In any restored cluster, `revctl restore --revision` called the backup's last revision compacted.

**Cause.** The rewinding writes had no time of their own and took that of the last write, and a time selects the last revision that has it. For a note about enclosing restores, revctl read the revision after the requested one, which the restore had skipped, and returned that error.

**Fix.** The rewinding writes are dated 2 ms after the backup's last write, which is the same on every member. A skipped next revision means that no restore encloses the requested one.

**Cost.** None.

**Test.** `TestLastStateOfRewoundBackupIsReadableByTimeAndRevision` in test/backup.

**Rejected.** Giving the time to the rewinding batches. The state machine takes a batch's time as one at which the cluster ran, and would have recorded the backup's age as an offset of all later restores.
