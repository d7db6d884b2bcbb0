# A member whose log had filled its disk never truncated it

**Found by** an independent model tester (disk).

**How it showed.** After [retained log](retained-log-fills-leader.md) had taken all space, the former leader stayed full and behind, also after a restart and although no member needed that log.

**Cause.** The log was truncated only after a new checkpoint, which waited for the space that only the truncation could free.

**Fix.** Every tick truncates up to the last durable checkpoint, as far as no member needs the entries. Two other waits of the same kind were found in the code:

- The preallocation of a log file waited for space while it held the lock that removes truncated files. It now fails instead, and is repeated later.
- Up to four truncated files were kept for reuse on a full disk. They are now removed.

**Second fix.** A truncation is recorded in the log itself, so it still waited behind an append that waited for space. For that, another program had to fill the disk, and the preallocated files had to be used up before the next measurement of free space. Removing the files first was no way out, because after a crash the log would count as damaged.

`Append` now allocates the space of its entries, and 4 KiB for empty groups, before it buffers them. While that fails, it records each truncation that the node has allowed, removes the files, and moves to a spare file if there is one.

**Cost.** An append that outgrows its file writes zeroes into the page cache first. There is no further sync, and the format is unchanged. On a file system that copies on write, an overwrite needs space too.

**Tests.** `TestScenarioLeaderReleasesLogWithoutCheckpoint` in internal/simulation; `TestTruncationNeedsNoSpaceAfterPreallocatedFiles`, `TestAppendThatWaitsForSpaceTruncatesLog`, `TestFullDiskReleasesRecyclableFiles` and `TestPreallocationFailsWithoutWaitingForSpace` in internal/wal.
