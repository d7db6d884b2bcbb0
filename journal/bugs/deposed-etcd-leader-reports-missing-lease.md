# During a migration, a new lease was "not found" while etcd's old leader was cut off

**Found by** an independent model tester (operator's tools).

**How it showed.** etcd's leader was cut off for 3 s, six times. Renewals of leases that had just been granted returned TTL 0, which closes a KeepAlive channel. Direct clients of etcd 3.6 see it too.

**Cause.** The old leader answers until it steps down, and lacks the leases that its successor has granted. A member keeps its renewals there, because it answers.

**Fix.** After a TTL of 0, the rest of the batch is repeated on a member of etcd that has first served a linearizable read.

**Cost.** The renewal of a missing lease takes two more calls to etcd, and fails while etcd has no quorum.

**Test.** `TestRenewalReportsMissingLeaseOnlyAfterReadBarrierOfEtcd` in `internal/upstream`.
