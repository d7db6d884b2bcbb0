# A proxy reloaded its copy of large values

**Symptom.** At 12,000 encrypted writes/s across machines, proxies loaded the Pods again after 130 s. The busy link interrupted each load, and events were 13 s late.

**Cause.** Writes alone could end a copy, in two ways. Its file size was fixed at the load, and at 512 files it was loaded again with larger ones. And its history
was bounded only by time: ten minutes of the full load are 60 GB, so it would next have exceeded the disk budget of 16 GiB, been dropped, and been loaded again.

**Fix.** The file size doubles in place above 128 files. History and dead records each take at most the space that is still free, in the budget and on the disk, so
each gets a third of what the current values leave. The longest history is shortened first. A load must leave an eighth of the budget, or a range that just fits would alternate
between a load and a drop.

**What failed.** Shortening the history was not enough. With 270 MB of values, a budget of 500 MB and 37 MB/s of events, the copy was dropped twice in 20 s: the engine paces its jobs
for the sake of a Raft log, and needs up to 13 s to reach the writer's rate. A proxy now ignores those pauses, and the same run stays between 396 and 424 MB.
In that first run the load of the Pods was also refused, because the history of other ranges filled the budget. A load now displaces history.

**Test.** `TestCopyOfLargeValuesIsNotReloadedAfterFewUpdates`, `TestCopyOutlastsWritesOfSeveralTimesItsSpace`.
