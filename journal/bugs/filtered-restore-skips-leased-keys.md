# With a filter, a restore and its undo skipped plain keys that have a lease

Found by an independent model tester (area: kubernetes, and separately backup).

## Symptom

`restore /config/ --prefix --exclude KEY` left a leased key with its bad value, and kept one that had been created since. Its
undo did not revert a key whose lease the restore had removed.

## Cause

A filter selects revctl's planner, whose `writes` could not attach a lease.

## Fix

The action `leased_copy_revision` copies a version with its lease, or reports that the lease has ended. The planner asks the
server in a dry run, so that the plan shows it, and compares the leases of plain keys too.

## Cost

One request for each leased key in each evaluation. Below cluster version 3 such a key is a conflict.

## Test

`TestFilteredRestoreAndItsUndoKeepLeases` in internal/revctl; `TestLeasedCopyNeedsClusterVersion3` in internal/mvcc.

## What failed

A flag on `copy_revision` was rejected: an older member would ignore it, and write a key that never expires. It treats an
unknown action as a guard, which the dry run reveals. Asking for the lease's time to live instead would miss an id that was
granted again.
