# A rescue after a lost majority can lack acknowledged writes (open)

**Found by** the design of the [rescue](../backup-and-import.md).

**How it shows.** A majority of the disks is lost for good. The rescue backup of a survivor lacks the last acknowledged writes.

**Cause.** A write is acknowledged once a majority has it, and that majority need not include a survivor.

**Why no fix is possible.** Of A, B and C, the last is cut off. A and B acknowledge a write, and both disks are destroyed. No byte of the write exists any more, and C's state equals that of a history without it. Waiting for every member before an acknowledgement would prevent the loss, but then one stopped member would stop all writes, which the brief forbids.

**Test.** `TestRescueAfterLostMajorityHoldsAcknowledgedWrite` in `test/failuremodes` is expected to fail.
