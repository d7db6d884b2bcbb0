# A rescue backup that met damage took the last copy out of service

**Found by** an independent model tester (leads).

**How it showed.** Two of three members were lost, and one bit of a deleted value was flipped on the survivor. The rescue failed, and the survivor, which had served every live key, moved its files to `damaged/`. The command then advised omitting it.

**Cause.** Any read that finds damage starts a repair, which sets the data aside without asking whether another member can replace it.

**Fix.** A rescue's reads start no repair. Damage that another read finds starts one only once the member has a leader. A failed backup also sends what it has buffered, so a damaged survivor is still ranked by its manifest: the rescue succeeds if another one is selected, and otherwise says what omitting it would lose.

**Cost.** A member without a leader stays damaged until it has one.

**Tests.** `TestDamagedSurvivorStaysInService` in test/backup, and `TestDamageStartsRepairOnlyWithLeader` in internal/replica.

**Wrong guess.** The test first expected a read to find the damage at once, but the newest file is served from memory, also after a restart.

**Later.** A restart still [set the files aside](restart-quarantines-last-copy.md).
