# The cleanup of an abandoned Lock or Campaign call released a held lock

Found by independent model testers, three times (ST5).

## Symptom

A client abandoned a waiting call and repeated it with the same lease. The repetition got the lock, the first call's cleanup then deleted the key, and a
third client got the lock too. A repetition 30 ms after a deadline was enough, without any fault: 10 of 10 rounds.

## Cause

Both calls share one key and its creation revision, which was the cleanup's only guard. `mayHoldLock` protected an earlier call from a later one, but not
the reverse. `watchEvents` also slept for 100 ms after its context had ended, which widened the race.

## Fix

The invariant: a cleanup deletes a key only if that has a predecessor in the same Txn. Predecessors only disappear, so no call has reported that key as the holder.

| Option | Result |
|---|---|
| End the sleep with its context | Kept, but it only narrows the race: a stalled server delays the cleanup without a bound |
| Guard by `mod_revision`, and let a repetition rewrite the key | Unsound, and not built: if the abandoned call writes last, its guard holds while the other reports success |
| A nested comparison of the range's creation revisions | Chosen |
| Let a repetition add its key again if the cleanup has removed it while it waited | Rejected: a client that cancels its wait with Unlock would get the lock after all. It gets `session is expired`, as on etcd |

The cost: an abandoned key that has become first stays until Unlock or the end of its lease, as after a lost response.

The search for the same mistake found two more. A call without a lease left the key of its own lease for 60 s, behind which its repetition waited; it now
revokes that lease. And a whole Lock call was forwarded after its first step; see [the Status of a starting member](starting-member-answers-status-of-peer.md).

## Test

In internal/api: `TestDelayedCleanupOfAbandonedCallKeepsLockOfItsRepetition`, `TestAbandonedCallRemovesItsWaitingKeyAtOnce` and
`TestFailedCallWithoutLeaseLeavesNoKeyAndNoLease`. Each fails without the fix, for Lock and for Campaign.
