# One read error made members discard intact data

**Found by** an independent model tester (fixes of disks and storage), as a regression of the [repair after a read error](read-error-not-repaired.md).

**How it showed.** Reads of `MANIFEST` failed with EIO during one start of two of three members. Both moved their intact data to `damaged/`, and nothing was served after a further start without a fault. The advised `revctl member attest --members-lost` then lost an acknowledged write and deleted both copies. Likewise, one failed read during a backup made a sole member refuse every later start.

**Cause.** A read error was treated like a wrong checksum. But it can be transient, and shared storage gives it to several members at once. The earlier fix had recorded that as a cost for one member, and overlooked the majority.

**Fix.** A read error, including a fault in a mapping, now also matches `vfs.ErrUnreadable`, for which the replica changes no file. The member closes its replica, waits 1 s and polls the bootstrap reports, which have a new optional field, `leaderID`. It marks its data as damaged only if a majority of the voters serves under one other leader. Otherwise it opens its files again. Each member stops serving before it asks, so the last of several to ask does not count the others.

A running member's own knowledge of a leader would not have sufficed: that leader's majority can include the member, as when another member's disk is being replaced.

**Cost.** Each read error takes the member out of service for at least 1 s, even a sole voter whose backup hit it. A member that cannot be repaired retries instead of exiting. Older builds report no `leaderID`, so they do not count toward the majority. One of two voters never repairs a read error by itself.

**Tests.** `TestReadErrorInOpenKeepsData` and `TestReadErrorWhileRunningKeepsData` in internal/replica, and `TestReadErrorIsRepairedOnlyWhileOtherMajorityServes` in internal/bootstrap. `TestMemberReopensItsDataAfterReadError` in internal/node covers the wiring.
