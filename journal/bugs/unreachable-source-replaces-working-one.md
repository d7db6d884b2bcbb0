# A `--from` that only `revctl` could reach disconnected the members from etcd

**Found by** a developer, from a lead that nobody had reproduced.

**How it showed.** During a migration, `abort` was run with an HTTPS address of etcd whose authority the member lacked. It reported that the new cluster still forwards requests. A put then failed, and 5 of 5 renewed leases expired. With the address of `follow`, none did.

**Cause.** Each command replicates its `--from` with its epoch. Only `revctl` had connected to it.

**Fix.** The member that receives the step first connects to a changed `--from`. It refuses the step if it reaches none of those addresses, but one of the current ones. Without the second condition, no `abort` could remove a fence while the members are disconnected from etcd.

**Cost.** The member opens one more connection to etcd when `--from` changes. A refused `abort` leaves a fence until it is repeated with other addresses.

**Limit.** Only that member checks, and only a change. The documented requirement that all members reach `--from` remains.

**Rejected.** Silently keeping the current addresses would let an operator retire them.

**Test.** `TestSourceThatMembersCannotReachIsRefused` in test/migration.

A tester of this fix found [two faults in its probe](source-probe-accepts-other-cluster.md).
