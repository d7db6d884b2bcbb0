# Under the fence, just expired leases ended the live leases of their stream (open)

**Found by** an independent model tester (operator's tools), as a gap in [the fix for one expired lease](expired-renewal-blocks-shared-fallback.md).

**How it showed.** A killed `cutover` had left etcd fenced. One client renewed 4 leases just after their deadlines, 500 ms apart, and lost 27 to 30 of its 30 live leases of 2 s. With 20 late leases it lost up to 21 of 3 s.

**Cause.** etcd reports TTL 0 for the first second after a deadline, in which it already blocks the renewal. So such a lease cost the timeout of 1 s, and 500 ms more unless it was first in its call. The rest of its call and the stream's next batch waited, so these delays added up.

**Wrong guess.** The earlier fix assumed that etcd reports a negative TTL for every lease whose renewal it blocks.

**Reverted attempt** (`ed91614`). In `PHASE_FENCING`, a call without progress for 50 ms queried the TTL of its next lease. Unless that was positive, the call continued for this lease alone, and the batch did not wait for it. The reproduction passed, but a second tester found two worse losses, both on other clients' streams:

- With a round trip above 50 ms every call counted as stalled, and a live lease in its last second as blocked. One renewal of a revoked lease then ended up to 360 of 1,500 sessions, and some in an ordinary cutover.
- Detached calls escaped the limit on calls to etcd, and each polled every 50 ms. 10,000 late renewals ended 17 of 30 sessions.

A timer that follows the measured round trip, and a limit on detached calls, might repair both. Leases of 2 s would still be lost, because responses keep the order of their requests: with the attempt, one of three runs lost 11 of 30.

**Test.** `TestRenewalBlockedByFencedEtcdDoesNotDelayLaterResponses` in `internal/api` is the expected failure.

These options were not built:

| Option | Problem |
|---|---|
| Respond out of order | clientv3 matches responses by id, and the API's definition states no order. But etcd keeps it, so other clients can rely on it, and `upstream.Renewer` ends a stream that breaks it |
| Report an unanswered lease with TTL 0 as missing | It can be live for another second on a slow etcd |
| Confirm the renewal, since the cutover restarts every lease | After an abort, etcd revokes the lease |
