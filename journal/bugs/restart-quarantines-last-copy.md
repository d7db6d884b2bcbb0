# A damaged last survivor could not be backed up, and a restart moved its files

**Found by** an independent model tester (leads), as the rest of [another bug](rescue-quarantines-last-copy.md).

**How it showed.** With two of three members lost and one bit flipped in the survivor's active file, the rescue failed although every key was served. A restart moved the log and the storage to `damaged/`.

**Cause.** A backup reads each file from the disk, also the active one, whose buffer is intact. A start that found damage did not ask whether anyone could replace the data.

**Fix.** A rescue that fails to verify a file verifies its copy in memory, and sends that. Before a start moves anything, it polls its peers until one serves under a leader, or a majority of the voters runs and another of them has state. Meanwhile it logs what to do. The simulation runs that wait too.

**Cost.** A repair starts one poll later, at most 1 s if a peer is silent. A waiting member answers no client.

**Tests.** `TestRescueReadsDamagedActiveFileFromMemory` and `TestRestartedDamagedSurvivorKeepsItsFiles` in test/backup. The two tests that need a failing rescue now damage a sealed file.

**Rejected.** The rule for read errors, that a majority must serve without the member, would deadlock: after a power loss of all, the others wait to hear from it.

**What remains.** Damaged bytes of a sealed file, or of any file after a restart, exist nowhere else, so the rescue fails: `TestRescueOfSurvivorWithDamagedSealedFile`. Skipping a record is not safe, because its key is inside the damaged frame and later versions are deltas of it. A damaged index file could be rebuilt from the records; that was not attempted.
