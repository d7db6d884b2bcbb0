# A volume with an owner reference kept the old UID of its claim

**Found by** an independent model tester (Kubernetes). It was a regression of the fix that gives undeleted claims a new UID.

**How it showed.** An undelete printed that the volume gets the claim's UID and exited with 0. The claim stayed Lost, and the volume Released.

**Cause.** The volume had both an adoption step and a reserved edit. A key is written once, and the step won.

**Fix.** The reserved edit is added to the step. If the adoption has become unnecessary, the reservation stays. Quotas, the other user of such edits, already did the former.

**Test.** `TestVolumeThatItsClaimOwnsGetsNewUIDInBothReferences` in `internal/kube`.
