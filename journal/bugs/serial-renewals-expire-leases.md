# During a migration, a client's many leases expired under KeepAlive

**Found by** an independent model tester (operator's tools). [An unreleased fix](renewals-stay-on-silent-etcd-member.md) caused it.

**How it showed.** Without any fault, one client lost 792 of 1,000 leases of 10 s with a round trip of 10 ms to etcd, and 2,954 of 5,000 on loopback.

**Cause.** Each forwarded renewal waited for the previous one's response. clientv3 repeats an unanswered renewal every 500 ms, so the queue grew.

**Fix.** One call carries all queued renewals, up to 4,096. It is hedged until its first response, and the others are passed on as they arrive. If it fails, or stalls for 500 ms, the unanswered renewals get a new call.

**Cost.** A queue for each forwarded stream, which [later moved into the API layer](migration-renewals-wait-for-serial-barriers.md).

**Test.** `TestQueuedRenewalsShareCallsToEtcd` in internal/upstream.

**Rejected.** Concurrent calls of one renewal each need goroutines and buffers outside the memory budget. Hedging until a batch's last response would send every large batch to all members.
