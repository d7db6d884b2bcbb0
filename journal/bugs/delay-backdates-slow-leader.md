# A delayed link backdated the writes of a leader with a slow clock

Found by an independent model tester (area: [release check](../release-check.md)).

## Symptom

Two of five clocks were 3 hours behind, and the leader's link was narrow. One of the two replaced the slow leader. Its writes
were dated 0.8 s early without an uncertainty, so a read at a time returned writes that started later.

A run of 2 minutes with 14 such faults had 50 wrong reads at a time. With the fix it had none, and refused 456 of 5,331
reads, against 498 of 5,274.

## Cause

The leader takes the third highest of five clocks. Beside two slow ones that was the old leader's, whose messages were delayed.
The time in a message is only a lower bound of its sender's clock, but it also served as the upper bound of the true time.
With three voters, one slow clock and one delayed link suffice. It is the same kind of fault as with a
[stopped member](stopped-member-confirms-slow-clock.md).

## Fix

A follower's upper bound comes from its last round trip or, before the first one of a term, from the highest running clock.
While the leader uses its own clock, the bound is at most that highest clock, so delays alone make no time ambiguous.

## Limit

The leader's clock counts as right if every right clock's messages are delayed by as much as it is behind, or more. Before
the first round trips of a term, a delay on all links is not noticed either. The error is at most that delay.

## Test

`TestDelayBackdatesNoEntryOfSlowLeaderWithoutUncertainty` in internal/consensus/clocksync.
