# During a migration, an election of etcd ended sessions that renewed through revstore

**Found by** an independent model tester (operator's tools). [An unreleased fix](renewals-stay-on-silent-etcd-member.md) caused it.

**How it showed.** etcd's leader was moved 30 times, with 10 ms between its members. 12 to 18 of 100 `KeepAlive` channels with `WithRequireLeader` closed through revstore, and none directly on etcd. No lease expired.

**Cause.** etcd refuses a new stream without a leader at once, but keeps an open one for three election timeouts. Each batch of renewals is a new stream, and its refusal was passed to the client.

**Fix.** A batch that etcd refuses for lack of a leader is repeated every 100 ms for 3 s.

**Cost.** None.

**Test.** `TestRenewalOutlastsElectionOfEtcd` in `internal/upstream`.

**Rejected.** Without the client's metadata, a leaderless member of etcd would hold the call instead of letting it move to the next member.
