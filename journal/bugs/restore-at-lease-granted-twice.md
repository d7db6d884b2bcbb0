# `snapshot restore --at` attached a key to a later lease with the same id

**Cause.** A lease from before cluster version 3, an import or a cutover has no grant revision. The online restore had a proof for that case; the offline one did not use it.

**Fix.** Both share that proof. Offline, a key that has kept its lease through all later versions is proven too. Any other gets a new lease with the remaining TTL, so nobody renews a stale lock.

**Rejected.** Refusing, as online: a disaster recovery cannot leave out a range or wait for the lease. Omitting the key, which would drop Events whose lease is the same.

**Test.** `TestRewindSubstitutesOnlyUnprovenLeaseBelowVersion3`.
