# Each put of a user scanned all keys of its lease

Found by an independent model tester at cab6a331 (LI8).

**Symptom.** With 150,000 keys of two permitted prefixes on one lease, a Txn of 128 puts took about 1 s of processor time, half of it on the apply goroutine.

**Cause.** `AreKeysWithin` visited every key unless one range covered the lease's bounds, for each put and renewal.

**Fix.** One check for each Txn, as the review proposed, would still grow with the lease. A lease's entries are only appended or marked, so
it now keeps, for each set of permitted ranges, the offset up to which all keys are inside. A denial stops at the same offset.
The result does not depend on these cursors, so no cluster version is needed.

**Tests.** `TestAreKeysWithinVisitsEachKeyOnce` and `TestAreKeysWithinFollowsChangesOfLease` in internal/mvcc/lease.

**Cost.** One scan remains for each user and lease after a change of the users or roles, a restart, or a compaction of the lease's entries.
