# The backup timer never recovered from a full disk

**Found by** an independent model tester (operator's tools).

**How it showed.** After the store had grown and the backup disk had filled, 30 of 30 runs failed, although all backups had expired by then.

**Cause.** The service deleted expired files only after a successful save.

**Wrong guess.** Deleting them before every save would leave only two backups after six hours in which the cluster is down, when the older ones may be needed.

**Fix.** A save that fails for lack of space in the backup directory deletes the expired backups, except the newest two. Other failures delete no backup. Every run first deletes the partial files of killed runs.

**Cost.** The unit must be installed again.

**Limit.** On a disk that is too small for the retention some runs still fail, 5 of 60 in the reproduction. Recovery needs room for three backups.

**Test.** `TestTimerFreesFullDiskAndKeepsNewestBackups` runs the unit's commands without systemd.
