# A member whose log had filled its disk never truncated it

**Found by** an independent model tester (disk).

**How it showed.** After [retained log](retained-log-fills-leader.md) had taken all space, the former leader stayed full and behind, also after a restart and although no member needed that log.

**Cause.** The log was truncated only after a new checkpoint, which waited for the space that only the truncation could free.

**Fix.** Every tick truncates up to the last durable checkpoint, as far as no member needs the entries. Two other waits of the same kind were found in the code:

- The preallocation of a log file waited for space while it held the lock that removes truncated files. It now fails instead, and is repeated later.
- Up to four truncated files were kept for reuse on a full disk. They are now removed.

**Cost.** None is known. A truncation is recorded in the log itself, so it still waits behind an append that waits for space. For that, another program must fill the disk, and the preallocated files must be used up before the next measurement of free space. `TestTruncationNeedsNoSpaceAfterPreallocatedFiles` shows that as an expected failure. Removing the files first is no way out, because after a crash the log would count as damaged.

**Tests.** `TestScenarioLeaderReleasesLogWithoutCheckpoint` in internal/simulation; `TestFullDiskReleasesRecyclableFiles` and `TestPreallocationFailsWithoutWaitingForSpace` in internal/wal.
