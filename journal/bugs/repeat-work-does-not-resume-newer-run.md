# `--repeat-work` dropped a run that was newer than the revision or backup

**Found by** an independent model tester.

**How it showed.** The conflict for a run that its TTL deleted before its CronJob says that `--repeat-work` resumes it. If the Job was newer than the restored revision or backup, that flag omitted it, with exit code 0.

**Cause.** `readLaterJobs` did nothing with `RepeatWork`, and left the run to the CronJob's old status. That starts no run after `startingDeadlineSeconds`, and otherwise repeats finished indexes.

**Fix.** It reads the Jobs with `isExpiredRun`. The CronJob's `lastScheduleTime` advances to such a run, so that the run is not due again once its TTL has deleted the resumed Job.

**Test.** `TestRepeatWorkResumesExpiredRunCreatedAfterRevision` in `internal/kube`. `TestRestoredCronJobOmitsLaterJob` covers the other newer Jobs.
