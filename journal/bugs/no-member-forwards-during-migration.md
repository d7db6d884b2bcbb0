# During a migration, no member could forward to another

**Found by** an independent model tester (operator's tools).

**How it showed.** A client used one member while `follow` ran. When that member was cut off from its leader only, or had a full disk, the client's lease expired. The full member also refused all 25 puts. After the cutover, neither happened.

**Cause.** A member opens its connection to another with `Delta.Subscribe`, which every copy of etcd refused. Renewals for etcd also bypassed the handler that has the fallback.

**Fix.** A subscription is admitted during a migration if it arrives on a peer listener, and ends if it selects keys. Renewals [use the ordinary handler](migration-renewals-wait-for-serial-barriers.md), so one that fails or is late also goes to another member, which runs its own barrier.

**Cost.** If etcd needs over 250 ms for a renewal, it receives that through two members.

**Tests.** `TestAnotherMemberServesWhatThisOneCannotDuringMigration`, `TestLateBarrierDoesNotDelayRenewalDuringMigration` and `TestOnlyMemberSubscribesDuringMigrationAndOnlyWithoutKeys` in `internal/api`.

**Rejected.** Admitting every subscription without keys would give proxies a session, and they would report themselves as ready.
