# A kill inside a write of the log left the disk unverified (fixed, with an open remainder)

**Found by** an independent model tester (core).

**How it showed.** Two of five voters had been down for less than 30 s, and clients put values of 1 MB. A third voter was killed and started again. After about one restart in 40 it reported an unverified log, and the three waited for one of the other two. A member that was stopped on a full disk always did.

**Cause.** Verification took the member's own unfinished write for a foreign change. SIGKILL ends a write between two pages, which left a header without its payload and no end marker. The extension of a file, also while it waits for space, and the repeated write in `Open` set the change time without recording a time.

**Fix.** Each such write first puts the wall time into the end marker, and verification accepts that time too. A group that spans pages is written with such a marker in place of its header, and the header follows in a second write before the same sync.

**Safety.** A group is acknowledged only after its header has replaced the marker, so an intact marker still shows that nothing acknowledged follows. A restored copy still has a later change time than any time in it.

**Result.** A process that wrote the log in a loop on ext4 was killed at random times, at a load average of 70. The tester's script passed 172 restarts.

| Entries | Unverified starts before | After |
|---|---|---|
| 64 KiB | 12 of 2,652 | 0 of 2,651 |
| 1 MB | 14 of 2,257 | 0 of 2,229 |
| 1 MB, 60 ms apart | 127 of 726 | 0 of 720 |

**Cost.** One more write of 112 bytes for a group that spans pages, and one of 32 bytes for each 64 KiB of an extension. No further sync. Earlier releases read the files unchanged.

**Tests.** `TestKillInsideAnyWriteLeavesLogVerified` kills at every page, and `TestKillDuringWaitForSpaceLeavesLogVerified` on a full disk.

**What was wrong at first.** The first version also wrote a timed marker for the group with which `Open` withdraws the *complete* flag. A kill between its two writes would have verified a restored copy (`TestKilledStartDoesNotVerifyRestoredCopy`). It also wrote no time if the marker lay in space from an earlier extension (`TestKillDuringSecondExtensionLeavesLogVerified`). The suggested fix, to accept a torn group with an intact header, would verify a log whose last synced group is damaged (`TestLossOfLastPagesOfSyncedGroupIsNotVerified`).

**Open.** The kernel sets the change time before it checks for SIGKILL and copies the first page. A kill in between leaves the old bytes with a new change time, exactly like a restored copy. A write that starts over 50 ms after its clock reading does the same until the next one. Neither occurred in the 5,600 kills. A time in a second file would close the first case, at the cost of another file and another write for every group; it was not tried. `TestKillBeforeFirstPageOfWriteLeavesLogVerified` is expected to fail.
