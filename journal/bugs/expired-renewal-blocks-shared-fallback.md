# Under the fence, one expired lease made other clients' leases expire

**Found by** an independent model tester (migration fixes).

**How it showed.** A member had lost its leader, and a killed `cutover` had left etcd fenced. One client renewed an expired lease there, and all 20 leases of another client expired. Without the first fault, the next `cutover` was refused for a direct client that did not exist.

**Cause.** etcd answers the renewal of an expired lease only after it has revoked that, which the fence prevents. The member's fallback carries all clients' renewals on one stream, in order, and kept that renewal open on etcd.

**Fix.** After a second without an answer, the member asks etcd for the lease's remaining time, behind a read barrier. If that is negative, it answers with a TTL of 0 itself.

**Cost.** While etcd's leader is silent, the question delays the next attempt by up to 500 ms. Each expired lease still delays later renewals on its stream by a second.

**Test.** `TestExpiredLeaseOfFencedEtcdDoesNotBlockLaterRenewals` in `internal/upstream`.
