# revctl failed and reported a lost majority because one member was cut off

**Found by** an independent model tester (backup).

**How it showed.** `--endpoints` listed all five members, and one was cut off from its peers but not from clients. 30 of 30 restores failed with "no majority of the members is available" while the others acknowledged writes. Some backups failed too, and suggested `--without-quorum`.

**Cause.** Calls rotate over the endpoints. Reads are repeated on the next one, but a restore, its dry run, a purge and a backup are sent once, and the rotation reached the same member in every run. Any member's "no leader" was explained as a lost majority.

**Fix.** revctl first reads the member list linearizably at each endpoint, and uses those that answer. It selects again after a confirmation prompt. It names a lost majority only if no endpoint passes that read. `member move-leader` prefers the leader of the highest term.

**Cost.** With several endpoints, one more connection to each. A failed endpoint adds 250 ms, and a lost majority adds `--dial-timeout` before the command and again before its error. A member that fails in the middle of a command can still fail it.

**Tests.** `TestEveryCommandWorksWithFailedMinorityInEndpoints`, `TestRestoreWorksAfterPartitionDuringConfirmation` and `TestRefusalOfOneMemberIsNotReportedAsLostMajority` in internal/revctl. The `migrate` commands have `TestCommandsAvoidMemberWithoutMajority` in test/migration.

**Rejected.** Selecting by the leader in each status, or repeating writes after "no leader": for an election timeout, a member that is cut off still names its leader, and a write through it then has an unknown outcome.
