# A restore ignored which lease a key had

**Found by** two independent model testers (leads, disk).

**How it showed.**

- A permanent key was written again with the same value and a lease. A restore to the earlier revision succeeded without writing it, and the key then expired.
- Lease 7 was revoked, and granted again to another client. An undelete recreated the first holder's lock and attached it to the second lease.

**Cause.** `planRangeStep` compared only values, and took any lease with the same id for the version's own.

**Fix.** From cluster version 3, a key whose lease differs is written, and each lease records the revision of its grant. A version that is not newer than that belonged to an earlier lease, and is skipped as `lease_expired`. `snapshot restore --at` uses the same check. Below version 3, the proposer refuses a restore that would have to change only a lease.

**Cost.** One more number for each lease in the state.

**Leases without a grant revision.** The first fix missed those that were granted below version 3, imported or migrated. The proposer now decides for them, so no entry changes its result:

- The end of a lease deletes its keys. So a version belongs to the current lease if it was live at or after a revision by which that lease existed. `findGrantBound` takes the oldest of its live keys, and the cutover or the revision at which this process first saw it. Without that proof the restore is refused.
- Below version 3 the id can also be granted again between the plan and the commit. A restore that writes a leased key is refused there. The command omits skipped keys, and gets a guard if leases are involved.

That refuses some correct restores: during an upgrade, and after a restart for an old lease whose keys have all changed.

**Open.** `snapshot restore --at` still trusts such a lease. The backup has no record of the grant, and a revocation looks like a deletion. Refusing as above would block the recovery of a Kubernetes backup of the previous release whenever an Event has moved off a lease that has no older key. Omitting the key would lose valid ones. `TestRewindOmitsKeyWhoseLeaseIDWasGrantedAgainBelowVersion3` is the expected failure.

**Tests.** `TestRestoreRevertsChangeOfLease` and `TestUndeleteSkipsKeyWhoseLeaseIDWasGrantedAgain` in internal/mvcc, and `TestRewindOmitsKeyWhoseLeaseIDWasGrantedAgain` in internal/seed. `TestParallelPrefetchChangesNeitherStateNorFiles` now runs at version 3, because its random restores met the new refusal, and so does `TestUndeleteUsesLastVersionAndSkipsExpiredLeases`. internal/mvcc/restore_lease_test.go covers the leases without a grant revision.
