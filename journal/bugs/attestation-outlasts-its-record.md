# An attestation could outlast the record of absence that it overrode

**Found by** an independent model tester (consensus), by reading. It was not reproduced on real processes.

**How it would show.** A member that ignores a later record counts an absent voter, which the recovery of a rebooted member assumes never happens. That can lose a write.

**Cause.** Only an applied membership without absent voters ended the attestation. A logged record can be overwritten, and one apply run or snapshot can contain both the end of a record and the next one.

**Fix.** The attestation also ends when the log gets another record, or is reset for a snapshot.

**Test.** `attestation.txt` in `internal/consensus/membership/testdata/scripts`.
