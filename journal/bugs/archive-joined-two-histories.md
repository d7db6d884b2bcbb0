# An archive joined two histories of one cluster

A model tester returned a single voter to a copy of its directory while the archiver was down. The cluster kept its id and
assigned the same revisions again. The archiver continued after its last revision, so the newest point had a key that
the rollback had removed, lacked one that was written since, and passed `archive verify`.

The rollback is outside the fault model, but the writes after it are real, and the archive is their only backup.

**Fix.** A manifest has the commit time of its revision, and `GetPoint` returns the cluster's for that revision. If they
differ, a new base follows a gap. It adds no call. A revision just below the window, whose successor can still be read, is
not compared.

**Rejected.** A comparison with the point's time depends on the clocks. A check in `ReadChanges` misses a cluster that is at
exactly the archived revision.

Test: `TestRolledBackClusterGetsNewBase`.
