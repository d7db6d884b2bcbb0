# A fenced etcd confirms lease renewals

**Found by** an independent model tester (migration) by reading, and reproduced by another (operator's tools).

**How it showed.** A lock holder that was not moved to revstore kept renewing its lease on etcd after the cutover. The lease expired on revstore, which gave the lock to a second client. Neither saw an error until etcd was stopped.

**Cause.** A renewal bypasses etcd's log, so the CORRUPT alarm does not reject it.

**Fix.** The cutover is refused, before the fence, while a member of etcd has a renewal stream that stays open for 3 s. etcd's `/metrics` counts the started and the finished streams. revstore now [forwards each renewal in a short call](renewals-stay-on-silent-etcd-member.md), so a lasting one belongs to a direct client. That covers clientv3's `KeepAlive`, sessions, locks and elections, whatever their TTL.

**Cost.** The cutover waits `--dial-timeout` for a silent member of etcd, while writes continue. A direct client that has stopped renewing, but keeps its stream, must be moved too.

**Test.** `TestCutoverIsRefusedWhileClientRenewsDirectlyOnEtcd` in test/migration.

**Wrong guess.** The refusal was first dismissed, because etcd does not report who renews a lease. The number of streams suffices.

**What that missed.** The check misses a client that opens a stream for each renewal, or reaches etcd only after the check. It cannot judge a member whose metrics are unreachable, and prints a note: refusing would forbid a cutover with a minority down. These options were considered for the remainder, and not built:

| Option | Problem |
|---|---|
| Revoke all leases on etcd after the cutover | The fence rejects that, and lifting it admits writes. It also ends the return to etcd after a loss of the new cluster |
| Repeat etcd's renewals on revstore until etcd stops | Both still hold the lock when revstore cannot reach etcd, and the members would depend on etcd after the cutover |
| Remove etcd's members | The last one cannot be removed, and it confirms renewals |
| Enable authentication on etcd | It leaves a root user on the operator's etcd, and a client certificate can still pass |

**Second fix.** "The last one cannot be removed" was true, but it can lose its quorum: the cutover adds a voter that never starts. Until the leader steps down, revctl renews the leases in revstore, so that none ends before a deadline that etcd confirmed. Removing the quorum before the completion would forbid an abort. etcd 3.6 confirmed a renewal 3 s after a restart, and none 4 s later; 3.5 and 3.7 confirmed none. An export had the same fault, and now suspends leases. A lease that is overdue under the fence is revoked at the completion.

**Tests.** `TestEtcdConfirmsNoRenewalAfterCutover`, `TestLeaseThatWasReportedMissingEndsAtCutover`, `TestExportFenceSuspendsLeasesFromVersion5`.

**Which member remains.** At first each attempt kept the next member of `--from`, and a cutover of a newly started etcd did not end within 40 s. etcd refuses removals for 5 s after its peers connect; the rest was probably spent on request timeouts after the leader's removal and on removed members. With the leader kept, the whole scenario took 11 s in one run.
