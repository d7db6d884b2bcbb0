# A forwarded RangeStream of the current revision failed as compacted

**Found by** an independent model tester (area: remainder).

**How it showed.** With `--hide-compacted-revisions` and constant compactions, about 1% of such reads through a proxy failed.

**Cause.** `ScanRange` counts first, and then streams at the count's revision, which the member checked like a client's explicit one.

**Fix.** Without a revision from the client, both calls may read hidden revisions. If the revision is really discarded before the first key, the scan starts again.

**Cost.** None.

**Test.** `TestCurrentScanSurvivesCompactionBetweenItsCalls` in `internal/api`.
