# An absence record that could not commit blocked a healthy majority

**Found by** an independent model tester (core), as a regression of [recording stalled voters](stalled-voters-never-absent.md).

**How it showed.** The disk of follower A of three voters froze for 35 s. Within the first seconds the other follower was killed, or the leader's disk froze. The two healthy voters then committed nothing, reported no wait and refused `member attest`.

**Cause.** The heartbeat responses of A kept the leader in office, and after 30 s it appended a record of A. A logged record already excludes A, and only a committed one can be cleared. The guard against this knew only followers that report a stall. The status read only applied records.

**Fix.** The leader appends a record only at a heartbeat before which its commit index has advanced, which on a bare majority takes every present voter. That replaces the guard. The status and `member attest` also see a logged record, since a voter can still fail between the append and the commit.

**Safety.** Only the time of the record changes. An attestation has the same effect as on an applied record.

**Cost.** An idle cluster makes the record up to 0.5 s later.

**Tests.** `TestScenarioLeaderThatCannotCommitRecordsNoAbsence` and `TestScenarioAttestationOverridesUncommittedAbsence`.
