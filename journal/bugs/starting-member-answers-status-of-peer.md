# A starting member answered Status with a peer's id and revision

Found by an independent model tester (ST14).

## Symptom

After 7 s, Status of a member that was catching up succeeded with another member's answer, so a rolling restart could take it for current.

## Cause

`isForwardable` accepted every method but those that a lagging member refuses, and so also those that it serves itself.

## Fix

Only a call that needs a serving member is forwarded. The others describe or repair this member (Status, Attest, a rescue), or consist of calls that are
forwarded one by one (Lock and Election). That also closes the lead on a Lock without a lease, which was repeated on a peer after its first step.

## Test

`TestStartingMemberNeverAnswersStatusOfItsPeer` and `TestLockIsNotForwardedAfterItsFirstStep` in internal/api.
