# `--from` could name a second etcd, or the new cluster itself

**Found by** an independent model tester (migration).

**How it showed.** With one address of another etcd in `--from`, a third of the acknowledged writes went there, and `cutover` succeeded. With revstore's own addresses, the members forwarded to themselves. For a cluster that had replaced another etcd, `cutover` reported success and did nothing.

**Cause.** Only one address was checked, with a read that a migrating member forwards, and a completed migration returned before any check.

**Fix.** Before its first epoch, a command compares the cluster ids in the `Status` of all addresses of both stores. An address may be down then, so members also refuse each response with another cluster id. `cutover` on a completed migration compares etcd's id and requires the fence.

**Cost.** A command waits one `--dial-timeout` for a silent address. A write to a foreign address that was down at the check is applied there, but fails with an error that names the cause.

**Tests.** `TestEveryAddressOfSourceIsChecked` and `TestMemberAcknowledgesNoWriteOfOtherEtcd` in test/migration.

**Wrong guess.** The store's id was first read with a local `Range`. An intermediary that drops the metadata turns that into a read of etcd; `Status` is never forwarded to it.
