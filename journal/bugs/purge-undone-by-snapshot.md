# A purge was confirmed although a snapshot had brought the versions back

**Found by** an independent model tester (disk), as a lead from the code. Both halves were then shown in tests, but not together on running members.

**Cause.** `revctl purge` asked each member only until its first confirmation. That member could then fall behind and fetch a snapshot from one that was still erasing, and it kept confirming during the transfer. It erased the files again later, but after the command had succeeded.

**Fix.** A member reports no erased revision while it holds files of a transfer. `revctl purge` asks all members again until all confirm without a wait.

**Cost.** One more round of requests, and one directory listing for each report of a member that has seen a purge.

**Tests.** `TestPurgeIsNoLongerConfirmedDuringSnapshotTransfer` in internal/replica and `TestPurgeAsksAgainAfterTheLastConfirmation` in internal/revctl.

**Rejected.** Refusing to send a snapshot during an erasure: one that waits for space would keep the other members from catching up.
