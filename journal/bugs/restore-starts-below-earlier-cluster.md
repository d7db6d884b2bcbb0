# A restored cluster could start at or below revisions that clients had seen

**Found by** independent model testers (backup, and leads).

**How it showed.** In three ways, each with a right clock. A restore of backup A after a restore of the newer backup B started almost a billion revisions lower. After an export and an import, two restores of one backup started at the same revision, and a compare-and-swap against the first cluster's write succeeded in the second. Within a day of an export, a restore started 86 billion revisions below etcd. A resumed watch got neither events nor an error.

**Cause.** Two margins put clusters ahead of the clock from which the next restore took its revision: a restore added a billion to a backup's revision even if that was the clock already, and an export added a day.

**Fix.** Restores and exports share one rule without a margin: the Unix time in microseconds, plus the largest amount by which the backup's cluster has ever been ahead of that time. From cluster version 3 that offset is part of the state. A clock that is too far behind the backup is refused.

**Cost.** One number in the state.

**Tests.** `TestEachRestoreAndExportExceedsAllEarlierRevisions` and `TestSeededSequencesReuseNoRevision` in test/backup, and `TestRepeatedRestoreReusesNoRevision` in internal/seed.

**What remains.** A backup cannot know of a later `--revision` that was ahead of the clock, or of the day that an earlier release's export added. Such a restore needs `--revision`; `TestRestoreExceedsLaterRevisionAheadOfClock` in internal/seed is the expected failure.
