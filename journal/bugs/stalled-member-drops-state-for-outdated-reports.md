# A member with a full disk dropped its storage, although no other was smaller

**Found by** one failure of `TestRescueHoldsWritesThatSurvivorWithFullDiskHasApplied`, with the race detector on an overloaded host.

**How it showed.** The member had waited for space for 5 s when several large writes arrived. It removed its storage to make room for a snapshot, just before the other two members were killed, and then could not open a log on the full disk.

**Cause.** It compared its present size, including those writes, with the others' reports from before them. The reports only had to be newer than the start of the stall.

**Fix.** The member samples its size together with its applied index, and counts only reports from that index on. During a long stall it samples again every 3 s. A report now reads its index before its size.

**Cost.** After a purge, a stalled member can replace its storage up to 3 s later.

**Test.** `TestStalledStorageIsNotDroppedForOutdatedReports` in `test/failuremodes`.

**What failed.** Comparing the size from the start of the stall would never drop a backlog that grew during it. A first test with bursts of writes showed the bug in only 2 of 6 runs; this one holds the reports back.
