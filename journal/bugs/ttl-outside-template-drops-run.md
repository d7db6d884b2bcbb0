# An undelete dropped a CronJob's run if only the Job had a TTL

**Found by** a model developer, as a limit of the search for runs that their TTL deleted first.

**How it showed.** A Job had a `ttlSecondsAfterFinished` that its `jobTemplate` lacked. The deletion of its Pods failed it, and its TTL deleted it just before the CronJob. `undelete cronjob/NAME` omitted the run, with exit code 0.

**Cause.** `collectExpiredRuns` searched only if `jobTemplate` had a TTL.

**Fix.** It searches for every recreated CronJob that was not deleted with its Namespace, which costs three requests each. The Job's own TTL decides.

**Still open.** The search covers the names that start with the CronJob's, so it can miss a Job of `kubectl create job --from`. An undelete with `-n` alone has it.
No fix was tried. `TestUndeleteOfCronJobCoversExpiredRunWithOtherName` is an expected failure.

**Test.** `TestUndeleteOfCronJobCoversRunWhoseTTLIsNotInTemplate` in `internal/kube`.
