# The only voter dropped synced writes whose sectors were zeroed or cut

**Found by** an independent model tester (core).

**How it showed.** After the last sectors of its log were zeroed, a cluster of one started with 11 of 20 acknowledged keys, and assigned the other revisions again. A cut inside a write that had extended the file did the same.

**Cause.** The file then has the same bytes as after a power loss during an earlier write, so recovery dropped the groups as torn.

**Wrong guess.** I first listed this as having no fix, because a second record of the log's end seemed to need a second sync for each write. It needs none: a record that is written after the sync is a true lower bound whenever it reaches the disk.

**Fix.** The only voter writes that record to [`synced-end`](../../docs/formats/wal.md#synced-end), and refuses to start from a log that ends before it. A member with other voters needs no record, since such a log is unverified and it then does not vote on its own evidence.

The first version checked the record only if the checkpoint listed one voter. An independent model tester (recovery) lost a write in the 2 s after a removal, so every record is now checked.

**Cost.** One more write of 24 bytes for each sync, on the only voter alone. A file-by-file copy of its directory that was made while it ran can now be refused.

**Limit.** A power loss can take the last 30 s of the record. If the disk also loses what it had synced in that time, nothing shows it. Damage on a majority is outside the fault model, so I did not add a sync of the record: it would double the latency, and still miss a disk that ignores syncs.

**Tests.** internal/wal/synced_end_test.go, and `TestSoleVoterRefusesLogWithZeroedLastWrites` on a real process. `TestLossOfSyncedGroupsAndTheirRecordIsCorruption` is the expected failure for the limit.
