# A renewal that etcd did not answer blocked its stream beyond the cutover

**Found by** an independent model tester (operator's tools), by reading.

**How it showed.** Under a CORRUPT alarm, the renewal of an expired lease got no answer on real processes. A loss of other leases at a cutover was not reproduced in eight runs, so only the test shows the delay.

**Cause.** etcd answers such a renewal after the revocation, which the fence prevents. The member repeated it for 7 s, also after the cutover, and responses keep the order of their requests.

**Fix.** The cutover cancels the calls to etcd. The renewal goes to another member, or the stream ends and its client repeats it on the store.

**Cost.** One goroutine for each batch.

**Test.** `TestCutoverEndsRenewalThatEtcdDoesNotAnswer` in `internal/api`.

**Unchanged.** While the fence lasts, that renewal delays the later ones of its stream, as it does for a direct client of etcd.
