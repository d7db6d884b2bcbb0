# With a short window and rare writes, a purge never finished

**Found by** an independent model tester (area: fixes of disks and storage), in the fix for [expired values on disk](expired-values-stay-on-disk.md).

**How it showed.** A member with a window of 1 s held 586 MiB, and one key was written every 2.5 s. A purge did not finish in 90 s, while the member wrote 9.4 GiB.

**Cause.** The window stopped after each write, and each stop started an erasure at a higher revision. That outdated the dictionaries of the running one, so it began again at the first file.

**Fix.** Stops of the window start an erasure at most every 10 minutes; a later one is deferred, not dropped. The time is not replicated: this erasure changes no readable state, so members that differ in it after a restart only seal a file at different records. The engine also [finishes one erasure before it adopts the next](later-erasures-starve-purge.md). That alone would confirm the purge, but the member would rewrite its data without pause.

**Cost.** With a window below 10 minutes, an expired value can stay that much longer.

**Test.** `TestWindowThatStopsAfterEachWriteStartsFewErasures` in `internal/mvcc`.
