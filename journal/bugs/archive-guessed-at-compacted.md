# Commands with `--archive` guessed what "compacted" meant

**Found by** independent model testers (OP2, OP6, K33), and by the model test of this fix.

The error meant expired, skipped by a restore, before a cutover, or withdrawn. The cluster was asked first, although it can be of another history.

| How it showed | Fix | Test in `test/archive` |
|---|---|---|
| After `--replaces-cluster` on an empty cluster, an archived time was revision 1, and a restore deleted its range | The archiver refuses a cluster that reuses archived revisions. A time belongs to the period that covers it | `checkEmptyReplacement` |
| The same with an archiver that started before a migration | A period of an empty store covers no time, and a copied revision is refused as in the cluster | `migrateFromEtcd` |
| `purge --at` before a cutover purged at the window's start, and confirmed an erasure | Only a state that has left the window is substituted | `migrateFromEtcd` |
| `undelete --since` before a gap wrote outdated values | It is refused while a later period has a key to recreate, and names the command to run first | `TestUndeleteFromBeforeGapIgnoresNoLaterVersion` |
| A restored cluster hid the archived writes that it had skipped | The layout compares each period with the cluster, and serves its skipped end as a branch | `TestRestoredClusterReachesSkippedWrites` |
| A diff of a set was refused if any gap followed | It lists up to `--to` | `checkDiff` |
| The type of a CRD that was deleted before a gap was unknown | Names resolve in earlier periods too | `TestTypeThatWasDeletedBeforeGapResolves` |
| A cluster refused the rescue from which it was restored | The first common revisions are compared too | `TestClusterRestoredToEarlierPointAcceptsLaterBackup` |
| A rollback just below the window joined two histories | Without the archived commit time, a new base follows. A rewind compares the values of equal revisions | `TestRollbackBelowWindowIsNeitherContinuedNorRewound` |
| A printed time omitted its row in `--since`, or was refused at a gap's start | A time covers the millisecond that is printed as it | `TestSinceIncludesRowOfPrintedTime`, `TestEveryPrintedTimeIsAccepted` |
| Members that were restored from two points with one revision founded a cluster, and stopped | The seed's digest has both points | `TestSeedsOfTwoPointsDiffer` |
| After a second restore, a time before the first one selected its state, also without `--archive`. That had rewound one key, whose write hid the jump (model seed 331) | A rewind leaves one revision skipped. Clusters that were restored earlier keep the bug | `TestTimeBeforeFirstOfTwoRestoresIsUnknown` |
| After a rollback to before a gap, a time in that gap selected the rolled-back state (a second model tester) | The cluster's last revision before an archived, reassigned one selects no later time | `TestTimeInGapIsRefusedAfterRollback` |
| The last skipped revision, or the last before a short gap, could not be restored (a second model tester) | The list for a mere note may be refused. I had let the model accept any refusal of a branch; it now accepts only that of a revived key | `TestRestoredClusterReachesSkippedWrites` |

Names without `Test` are steps of `TestCommandsMatchModel`. It has plain keys, and jumps only from restores.

**Wrong guesses.** Giving the planner the history after the gap did not fix the undelete: with a backup, it takes every source from that backup.
I then took a branch for an ordinary backup, and the model gave wrong restores in 5 of 120 seeds. The planner assumes that a backup is an ancestor of the live state.
A key that the branch had deleted, and that the cluster had kept, counted as present at the requested revision. One of the five had an ordinary gap, so the
released code had this bug too. Such a key is now refused (`checkRevivedKeys`), also with `--from-backup`.
Seeds 414, 426 and 482 then showed the same for the last revision of a revert, and an undelete of what only the restore's own rewind had deleted
(`TestRewindInBranchKeepsWhatTheClusterDidNotDelete`).

**Rejected.** Refusing every undelete that a later period follows: after two gaps, an old deletion could never be undone. Serving branches to the planner's live
store: its bounds are sums of revisions, and could fall into one.

**Cost.** One call for each period in the window, and a binary search after a restore. A rewind from before a gap reads the selected values once more, and an
undelete plans once for each later period. An archiver that returns exactly one revision too late records a gap. None was timed.
