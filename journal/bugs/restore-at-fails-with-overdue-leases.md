# `snapshot restore --at` failed on a backup with overdue leases

**Found by** an independent model tester (leads).

**How it showed.** For a backup that was saved while 40,000 leases were expiring, the command failed with "store is already at revision".

**Cause.** The rewind reserved one revision for each changed key below the new cluster's first. Each of its transactions also expires overdue leases, and each of those takes a revision.

**Fix.** The reserve includes the number of leases.

**Cost.** None.

**Test.** `TestRewindLeavesRevisionsForOverdueLeases` in internal/seed. The reproduction on processes depends on timing, and passed once without the fix.

**A refuted lead.** A put of the rewind was suspected to fail for an overdue lease. The lease is looked up just before each transaction, and expiry runs after it, so the put succeeds and the key expires with its lease. The test rewinds such keys. Expiring all overdue leases first changed no result, and was left out.
