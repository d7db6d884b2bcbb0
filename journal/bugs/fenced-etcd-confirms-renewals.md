# A fenced etcd confirms lease renewals (open)

**Found by** an independent model tester (migration) by reading, and reproduced by another (operator's tools).

**How it shows.** A lock holder that was not moved to revstore keeps renewing its lease on etcd after the cutover. The lease expires on revstore, which gives the lock to a second client. Neither sees an error until etcd is stopped.

**Cause.** A renewal bypasses etcd's log, so the CORRUPT alarm does not reject it.

**Why it is open.** These options were considered, and none was built:

| Option | Problem |
|---|---|
| Revoke all leases on etcd after the cutover | The fence rejects that, and lifting it admits writes. It also ends the return to etcd after a loss of the new cluster |
| Repeat etcd's renewals on revstore until etcd stops | Both still hold the lock when revstore cannot reach etcd, and the members would depend on etcd after the cutover |
| Remove etcd's members | The last one cannot be removed, and it confirms renewals |
| Refuse the cutover while a client renews directly | etcd does not report who renews a lease |

Only stopping etcd ends it. The last message of `cutover` and the manual now say why that is urgent.

**Test.** `TestFencedEtcdConfirmsNoRenewal` in test/migration, which is expected to fail.
