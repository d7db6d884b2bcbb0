# A restored history limit or time to live deleted Jobs that the plan did not list

**Found by** an independent model tester (rewinds). It had been a known issue.

**How it showed.** A restore lowered `successfulJobsHistoryLimit` from 3 to 1, or gave a finished Job an expired `ttlSecondsAfterFinished` again.
The plan had one update. Kubernetes then deleted the Jobs, with all that they owned.

**Cause.** The last pass over a plan followed only prunes and scale-downs.

**Fix.** That pass computes each affected CronJob's finished Jobs after the writes, in the controller's order. The row of the write names the Jobs that go.
It is a conflict, by the checks of a prune, if one is excluded or has a dependent that nothing rebuilds. So the revert of an ordinary edit needs no flag.
`kubectl rewind` also asks its server for hidden dependents of those Jobs, but cannot name a Job that its user may not list.

**The same mistake elsewhere.** A finished Job that was recreated for its data could exceed the limit of a live CronJob. It is now skipped, and its data is recreated
without it, as after an expired time to live. The row of a recreated Job whose results complete it says that its time to live will delete it with its dependents.

**What failed.** The first version recreated such a Job, and listed or refused the deletion of the older, live one. The oracle objected to that conflict
(filtered 53013957), and an undelete should delete nothing.

**Cost.** A plan that lowers a limit or recreates a finished run lists the Jobs of that namespace. If a Job goes, it also reads the namespace's objects.

**Tests.** `jobcleanup_test.go` in internal/kube, and `TestHistoryLimitIsRefusedIfJobHasHiddenDependent`. The order of deletion follows the source of Kubernetes 1.37.2, and was not run against a real controller.
