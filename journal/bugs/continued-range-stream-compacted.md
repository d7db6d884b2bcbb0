# A compaction ended a RangeStream that a proxy continued upstream

**Found by** the author of an earlier fix, from reading the code. A test with real processes then reproduced it.

**How it showed.** With `--hide-compacted-revisions`, a proxy lost its copy in the middle of a `RangeStream`, after a `Compact`. The stream ended with `required revision has been compacted`. A member completes such a stream.

**Cause.** The proxy requests the remaining keys at the stream's revision. The upstream server took that for a new read of a hidden revision.

**Fix.** The continuation is marked as a read of history. The same mistake was in `Link.ScanRange`, when it resumed a stream with an explicit revision on another server: now only its first call checks whether the revision is hidden.

**Cost.** None. A purge or the window still ends the stream.

**Test.** `TestCompactionDoesNotEndRangeStreamThatProxyContinuesUpstream` in `cmd/revstore`. The resumption with an explicit revision has no test of its own.
