# A restore ignored which lease a key had

**Found by** two independent model testers (leads, disk).

**How it showed.**

- A permanent key was written again with the same value and a lease. A restore to the earlier revision succeeded without writing it, and the key then expired.
- Lease 7 was revoked, and granted again to another client. An undelete recreated the first holder's lock and attached it to the second lease.

**Cause.** `planRangeStep` compared only values, and took any lease with the same id for the version's own.

**Fix.** From cluster version 3, a key whose lease differs is written, and each lease records the revision of its grant. A version that is not newer than that belonged to an earlier lease, and is skipped as `lease_expired`. `snapshot restore --at` uses the same check. Below version 3, the proposer refuses a restore that would have to change only a lease.

**Cost.** One more number for each lease in the state. A lease that was granted below version 3, imported or migrated has no grant revision, so the reuse of its id before that time is not detected.

**Tests.** `TestRestoreRevertsChangeOfLease` and `TestUndeleteSkipsKeyWhoseLeaseIDWasGrantedAgain` in internal/mvcc, and `TestRewindOmitsKeyWhoseLeaseIDWasGrantedAgain` in internal/seed. `TestParallelPrefetchChangesNeitherStateNorFiles` now runs at version 3, because its random restores met the new refusal.
