# Waiting Lock calls used up the limit that the Unlock needed

Found by an independent model tester (LI6).

## Symptom

With 1,024 waiting calls on a member with a budget of 512 MiB, the holder's Unlock got `too many requests` for ever.

## Cause

The quota of unary calls assumes that each call ends by itself.

## Fix

Lock and Campaign have their own quota of the same size, so no call that was admitted before is refused now. It is capped at half of a connection's
streams, because each waiter holds a watch on the server's loopback connection, which the Unlock's deletion needs too.

`mayBlock` looked like the right selector, but Unlock and Resign have it as well. A quota of half the size would have left streams for other clients, but
would refuse 513 to 1,024 waiters, which worked. Each connection still has its 16 guaranteed streams, and its renewals.

## Test

`TestWaitingCallsLeaveRoomForTheCallsThatEndThem` in internal/api.
