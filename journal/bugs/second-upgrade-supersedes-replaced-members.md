# A second upgrade stopped a cluster whose machines c534272 had replaced

**Found by** an independent model tester, from the code, and shown with real processes.

**How it showed.** Three members are upgraded with the version held, and return to c534272. Two of them then move to empty machines, one
after the other. In the second rolling upgrade, the third member made both stop as superseded at the same moment. Both counted as having
lost data, so the cluster waited, and at version 4 it advised a rescue backup.

**Cause.** c534272 keeps the files of the [incarnation numbers](../incarnations.md), but takes no number when it recovers. The replaced
members were verified with the number zero, and the third still had their numbers from the first upgrade.

**Fix.** A verified log without numbers takes the time of its last write. That follows every earlier run. The current time would also
follow a later run on a copy, and hide it.

**Not covered.** A machine whose clock is behind the start of its predecessor, and two copies with numbers that c534272 has restored
without their location files. The cluster then waits as before. Nothing is lost.

**Test.** `TestSecondUpgradeAcceptsMachinesThatEarlierReleaseHasReplaced` in `test/upgrade`.
