# A restore used another user's lease, and missed a revocation

An independent model tester found the first at cab6a331 (ST10). The second was a reviewer's lead.

**Symptom.** A user undeleted its key, whose lease another user had since attached keys to. Neither could then renew it, and the other's
keys expired. And a restore whose value the proposer had encoded as a delta was applied after the write permission had been revoked.

**Cause.** `CanRestore` sees only the request. That names no lease, and a write with a delta has no action, so it looked like a guard.

**Fix.** The steps of the plan are checked: by the member that plans, at every version, and by apply from version 6 (`RestorePermissions`).

**Tests.** `TestRestoreNeedsPermissionForLeaseOfSource` and `TestRestoreOfDeltaNeedsWritePermissionAtApply` in internal/mvcc.

**Cost.** At version 5, a change between the plan and its apply is still missed, because apply must stay that of cab6a331.
