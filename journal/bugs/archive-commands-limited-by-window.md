# Four wrong answers or refusals with `--archive`

**Found by** an independent model tester (area: the archive).

| How it showed | Cause | Fix | Test in `test/archive` |
|---|---|---|---|
| With a gap, `--since 30d` listed and undeleted only what followed the gap, so less than a shorter period did. With an `--until` before the gap, it failed with "is before --since" | A time before the archive selected the start of the joined window, which is the end of the last gap | It selects the archive's first revision, so the rules for gaps apply | `TestGapIsNeverReadOrListedAcross` |
| `purge --at TIME --archive URL` refused a time before the window, and advised `--archive`. That is the case of a secret which only the archive still has | The time was resolved in the cluster | It purges at the window's start. Skipping the cluster would be wrong: a base copies files that can still have expired versions | `TestPurgeOfArchiveAcceptsStateBeforeWindow` |
| A cluster restored with `--at` or `--point` from an archive younger than the window took that archive for another cluster's. `get` printed the discarded value, with a note, and `restore` was refused | Only the archive's last revision was compared, which that cluster has skipped | The start of each period is compared too | `TestClusterRestoredToEarlierPointUsesItsArchive` |
| `undelete` of an object that was deleted in a gap printed "1 unchanged" and exited with 0, though the object stayed absent | Only a plan without steps was checked for an absent target | So is one without changes | `TestGapIsNeverReadOrListedAcross` |
