# A rollback that the operating system cannot show can lose a write (open)

**Found by** the design of the [log's verification](../write-ahead-log.md).

**How it shows.** A member returns from a copy that was restored within 50 ms of its last write, from blocks that were replaced under a mounted file system, or from a snapshot of its machine with memory. It votes as if intact, and an acknowledged write can be lost.

**Cause.** A member trusts its disk after a restart of the process if the boot, the mount and the change times of its files are as it left them. These rollbacks preserve all three.

**Why no fix is possible.** Of A, B and C, the last is cut off. B's machine is saved with its memory, A and B acknowledge a write, A stops, and B's machine is restored. B and C now hold exactly the state of a history in which B was only paused and A stopped before the write. There they are an intact majority and must serve; here that loses the write. Only a counter outside the machine could tell B the difference.

The first two cases could be excluded by treating every restart of a process as a reboot. A cluster would then wait for an operator whenever a process restarts while the others are a minority, although no disk has changed.

**Test.** `TestRollbackWithinChangeTimeToleranceLosesNoWrite` in `internal/simulation` is expected to fail.
