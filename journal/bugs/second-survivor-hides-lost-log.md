# An older survivor hid the lost log of another

**Found by** an independent model tester (operator's tools), as a gap in [the first fix](rescue-succeeds-after-lost-log.md).

**How it showed.** Of two survivors, one had stopped 10 writes earlier, and the other had lost its `.wal` files. The rescue of both exited with 0, and had 10 of 20 keys.

**Cause.** `revctl` checked `has_lost_log` only in the selected copy, and a member without a log is rarely selected.

**Fix.** The rescue and the comparison of files fail if any of the members has lost its log. The best copy is still saved or named. `snapshot status` of one file reports the loss.

**Cost.** They also fail if the selected copy happens to be complete, which nothing can show.

**Test.** `TestRescueReportsLostLogOfSurvivorThatIsNotSelected` in `test/backup`.
