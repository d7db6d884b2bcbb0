# One start without its storage erased the intact log

**Found by** an independent model tester (ST2). The only voter started once without `replica/storage`, and lost the writes after its last checkpoint.

**Cause.** `alignLog` took an empty engine for one that `dropState` had removed. It did the same with a storage that is older than the log's first entry.

**Fix.** Such a member starts without a state, and keeps its entries and its stored commit index. Only a snapshot replaces them, or the start that
finds `storage/dropped`. An unverified log records the loss only then. While that log has the most recent entries, `--members-lost` is refused.

**Rejected.** Treating it as damage, as the report suggests. With one voter down, the log would move to `damaged/`, the member would count as empty, and
the advice would be to give up the writes that it holds.

**The lead on `detectLostLog`** was right by the code: c534272 records no unfinished catch-up. A member whose identity is still tentative, and whose log
has no incarnations and is incomplete, now counts as one that has lost data. I did not run that with c534272 itself.

**A regression.** One of 60,000 seeds showed that the founder of a grown cluster, without its storage, took itself for an old copy of the only voter and
recorded that in its intact log. `checkSoleVoter` now needs a state.

**A second tester** found that another cluster's storage still erased the log, that the advised rescue failed without a storage, and that a copy of a peer's
storage recovers the writes. A checkpoint that has never had a member of the identity is now refused, which needs no new format, and the advice names that copy.
A third found that a copy from a given-up member erased a log of the later epoch. Such a checkpoint now counts as missing.

**Cost.** After a crash between the removal of a dropped storage and that of the entries, those stay until the snapshot.

**Tests.** `TestScenarioStartWithoutStorageLosesNoWrite`, `TestScenarioStartOnOlderStorageLosesNoWrite`,
`TestScenarioLossIsRefusedWhileLogWithoutStorageHasTheWrites`, `TestUnfinishedCatchUpOfPreviousReleaseCannotBeAttested`, and the random fault `hideStorage`.
