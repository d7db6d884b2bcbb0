# A list of the current revision through a proxy failed as compacted

**Found by** an independent model tester (area: clients) at `b70f9a8`. Its script was lost, so the test below reconstructs the case from the name of the find.

**How it showed.** Beside repeated purges, a `RangeStream` of a few keys without a revision failed through a proxy with `required revision has been compacted`.

**Cause.** A proxy first counts the keys, which fixes the revision, and then streams them at that revision, so that it can continue on another member. A purge between the two calls fails the second, and the proxy gave up after four attempts. Members and proxies had a shorter gap of the same kind between the local count and the first chunk, which includes the wait for memory.

**Fix.** After those attempts, the proxy leaves the revision to the member. A local stream that has sent nothing starts again at the current revision.

**Cost.** That last attempt cannot continue on another member. A purge after the first chunk of 1 MiB still ends a stream, on a member too, because the remaining versions must be erased.

**Tests.** `TestPurgesDoNotFailCurrentRangeStreamOfProxy` in `cmd/revstore`, and `TestCurrentRangeStreamRestartsAfterPurgeBeforeFirstChunk` in `internal/api`. The loss of a proxy's copy before the first chunk has no test of its own.
