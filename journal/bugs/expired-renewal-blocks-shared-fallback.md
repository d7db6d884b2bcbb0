# Under the fence, one expired lease made other clients' leases expire

**Found by** an independent model tester (migration fixes).

**How it showed.** A member had lost its leader, and a killed `cutover` had left etcd fenced. One client renewed an expired lease there, and all 20 leases of another client expired. Without the first fault, the next `cutover` was refused for a direct client that did not exist.

**Cause.** etcd answers the renewal of an expired lease only after it has revoked that, which the fence prevents. The member's fallback carries all clients' renewals on one stream, in order, and kept that renewal open on etcd.

**Fix.** After a second without an answer, the member asks etcd for the lease's remaining time, behind a read barrier. If that is negative, it answers with a TTL of 0 itself.

**Cost.** While etcd's leader is silent, the question delays the next attempt by up to 500 ms. For 30 s after an expired lease, each call costs two more round trips.

**Test.** `TestExpiredLeaseOfFencedEtcdDoesNotBlockLaterRenewals` in `internal/upstream`.

**What was wrong at first.** Each expired lease still took its own second, and a second tester lost all 20 leases behind five of them. After one, the question now precedes each call (`TestFurtherExpiredLeasesOfFencedEtcdNeedNoTimeout`).

**Open.** That tester also showed a regression: the lease is reported as missing while its keys exist, and a repeated cutover gives it a new TTL. Its holder has given it up, so others wait one more TTL for its lock. The fix was kept, because losing other clients' leases is worse. An error instead would end the shared stream. `TestLeaseOfFencedEtcdIsReportedMissingOnlyAfterItsRevocation` is the expected failure.
