# Refuted: a failed restore does not turn a restored cluster into an empty one

**Found by** a model's reading of the code, as a lead. A comment claimed that the directory cannot found a cluster after a failure.

**What happens.** A failed restore or import exits with 1 and leaves the directory empty, as the manual promises and as it was before. Empty directories found no cluster with a member whose restore succeeded, even if they are the majority: all wait and log "its initial data differs". After a crash of the command the directory has data without an identity, and founds nothing.

If the command fails on every member and the operator starts them anyway, they found an empty cluster, exactly as if it had never run. A marker file would not close that, because the directory is also empty before the command.

**Change.** The comment is corrected.

**Tests.** `TestDirectoryOfFailedRestoreFoundsNoClusterWithRestoredMembers` in test/backup, and `TestDamagedIdentityNeverFoundsCluster` in internal/bootstrap.
