# During a migration, the fallback renewed all leases of a member serially

**Found by** an independent model tester (operator's tools), as a gap in [the fallback during a migration](no-member-forwards-during-migration.md).

**How it showed.** A follower was cut off from its leader only, at a round trip of 5 ms. Its 30 clients lost 608 to 1,270 of 1,500 leases of 10 s.

**Cause.** The fallback sends the renewals of all clients on one stream, and each batch of that became one stream to etcd. etcd serves a stream serially, and its follower needs a round trip to the leader for each renewal.

**Fix.** A batch is split over up to 64 concurrent calls.

**Cost.** More short streams on etcd: at most one for every four renewals of a large batch.

**Test.** `TestRenewalsOfOneStreamUseConcurrentCallsToEtcd` in `internal/api`.
