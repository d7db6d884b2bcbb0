# Under an alarm, a member with a full disk refused deletes

**Found by** an independent model tester (remainder).

**How it showed.** With NOSPACE or CORRUPT raised, 39 of 40 deletes through a follower whose disk had no space failed with `database space exceeded`, while the leader accepted them. Deleting is the way out of NOSPACE.

**Cause.** `checkWritable` answered every command with that error while the member waited for space and any alarm was active. Only the error for an unsent write is forwarded.

**Fix.** The condition is gone. The member forwards, and the receiver's state machine refuses puts.

**Cost.** A put under NOSPACE takes one more hop to be refused.

**Test.** `TestStalledMemberLetsOthersWriteUnderAlarm` in internal/replica.

**Left as it is.** With one of three voters waiting for space and another down, deletes are still refused. No majority can append to its log then, so the refusal is true.
