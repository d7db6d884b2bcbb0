# revctl counted ages from its own clock, and showed uncertain times as certain

**Cause.** `--at 10m` on a machine that is 10 minutes fast selected the present. The uncertainty in a commit time was read only by time queries.

**Fix.** `GetRetention` returns the time of the last log entry. It is up to 500 ms old on an idle cluster, so revctl keeps its own clock if that is at most a second ahead of it. `history`, `changes` and `status` print the uncertainty.

**Rejected.** The last commit time, which is old in an idle cluster. The answering member's clock, which is one clock, while a majority dates the log.

**Tests.** `TestAgeIsCountedFromClusterTime`, `TestUncertainCommitTimeIsMarked`.
