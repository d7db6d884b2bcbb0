# No alert fired in a total outage of the job kube-etcd

**Cause.** The rules selected jobs by name.

**Fix.** A recording rule remembers the jobs that have exported a member's metric. Another alert covers targets that vanish.

**Test.** `TestEveryAlertFiresUnderAnyJobName`.
