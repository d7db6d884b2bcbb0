# The cutover revoked a lease that was being renewed

Found by an independent model tester (OP4).

## Symptom

etcd's leader stalled for 12 s under the fence. The others confirmed every renewal, and the cutover then deleted the lease's keys.

## Cause

The cutover revoked each lease for which one member reported a negative TTL. A deposed leader answers that call from its own outdated deadlines.

## Fix

The cutover revokes nothing. Comparing etcd's term before and after the TTLs would still leave a window: a later leader restarts every lease, and can confirm
a renewal before the last step. Apply keeps the rule, for stored logs.

**Cost.** A lease that was overdue under the fence lasts one more TTL, [as before that revocation was added](expired-renewal-blocks-shared-fallback.md).

The same trust in one answer was in two more places, which the lead on `copyLeases` suspected. Both lost a lease in a test:

| Answer under the fence | Now |
|---|---|
| A lagging member behind a balancer lists no lease | A list counts only from a member that has answered a linearizable read. The number of reads grows with each attempt, since a constant one can alternate with a round robin |
| A deposed leader reports a listed lease as missing | No lease ends under the fence, so the attempt is repeated |

## Test

`TestCutoverKeepsLeaseDespiteAnOutdatedAnswerUnderTheFence` in test/migration. `TestLeaseThatWasReportedMissingEndsAtCutover` required the unsound
revocation; as `TestOverdueLeaseEndsAfterCutover` it requires that the lease expires.
