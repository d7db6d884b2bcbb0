# During a migration, each renewal waited for a read barrier of its own

**Found by** an independent model tester (operator's tools). [The batching of renewals](serial-renewals-expire-leases.md) had missed it, because its test bypassed the API layer.

**How it showed.** Without any fault, and with a round trip of 2 ms between members, one client lost about half of 1,000 leases of 10 s.

**Cause.** The forwarded stream confirmed the migration with a barrier after each received request, before it read the next. No queue ever reached the batching.

**Fix.** The ordinary renewal handler serves the stream, and queues its renewals for etcd. One barrier precedes each batch. The stream also outlasts the cutover.

**Cost.** During a migration, the header of a renewal's response has revstore's cluster and member ids.

**Test.** `TestQueuedRenewalsShareBarrierDuringMigration` in `internal/api`.

**Elsewhere.** The requests of a watch stream still take one barrier each. clientv3 sends its next create request only after the response, and nothing expires meanwhile.
