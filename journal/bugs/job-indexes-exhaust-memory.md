# A Job's status could exhaust the planner's memory

**Found by** a review of the code.

**Cause.** The intervals of `completedIndexes` and `failedIndexes` were expanded into a map. Whoever may write `jobs/status` can store
`0-2000000000`, which is an entry for each of two billion indexes, and an interval up to the highest integer never ended.

**Fix.** The set stays a list of intervals, so its size is bounded by that of the text. Indexes beyond int32 are ignored.

**Test.** `TestCompletedIndexesAreEditedAsIntervals` and `FuzzIndexSet`.
