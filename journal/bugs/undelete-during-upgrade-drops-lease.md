# During an upgrade, an undelete recreated a leased key without its lease

**Found by** an independent model tester (operator's tools), with random commands against a model.

**How it showed.** Below cluster version 3, `revctl undelete` of a lock exited with 0, and the lock then outlived its lease.

**Cause.** Those versions cannot copy a lease, so `requireNoLease` must refuse such a key. It read with `keys_only`, which omits the lease as etcd 3.7 does. The refusal had no test, and had never worked.

**Fix.** It reads the whole key. No other keys-only read in the repository looks at a lease.

**Cost.** Such an undelete reads each value once.

**Test.** `TestUndeleteOfLeasedKeyIsRefusedBelowVersion3` in test/upgrade.
