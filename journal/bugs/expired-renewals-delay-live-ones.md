# Under the fence, just expired leases ended the live leases of their stream (partly open)

**Found by** an independent model tester (operator's tools), as a gap in [the fix for one expired lease](expired-renewal-blocks-shared-fallback.md).

**How it showed.** A killed `cutover` had left etcd fenced. One client renewed 4 leases just after their deadlines, 500 ms apart, and lost 27 to 30 of its 30 live leases of 2 s. With 20 late leases it lost up to 21 of 3 s.

**Cause.** etcd reports TTL 0 for the first second after a deadline, in which it already blocks the renewal. So such a lease cost the timeout of 1 s, and 500 ms more unless it was first in its call. The rest of its call and the stream's next batch waited, so these delays added up.

**Fix.** In `PHASE_FENCING`, a call without progress for 50 ms queries the TTL of its next lease. Unless that is positive, the call continues for this lease alone, the later renewals get a new call, and the batch does not wait for it. The query is repeated every 50 ms, and a negative TTL answers the renewal as before.

**Cost.** In that phase, a read barrier and a query for each 50 ms in which a call is stalled. Renewals behind a blocked one can reach etcd twice.

**Test.** `TestFencedEtcdReceivesRenewalsBehindBlockedOnes` in `internal/api`.

**Wrong guess.** The earlier fix assumed that etcd reports a negative TTL for every lease whose renewal it blocks.

**Open.** Responses keep the order of their requests, so they still wait until a second after the late lease's deadline. clientv3 renews a lease of 2 s after about 1 s, and can give it up meanwhile: with 20 late leases, one of three runs lost 11 of 30. No lease of 3 s was lost. A fence that etcd applies outside `PHASE_FENCING` still costs the timeouts. `TestRenewalBlockedByFencedEtcdDoesNotDelayLaterResponses` is the expected failure. These options were not built:

| Option | Problem |
|---|---|
| Respond out of order | clientv3 matches responses by id, and the API's definition states no order. But etcd keeps it, so other clients can rely on it, and `upstream.Renewer` ends a stream that breaks it |
| Report an unanswered lease with TTL 0 as missing | It can be live for another second on a slow etcd |
| Confirm the renewal, since the cutover restarts every lease | After an abort, etcd revokes the lease |
