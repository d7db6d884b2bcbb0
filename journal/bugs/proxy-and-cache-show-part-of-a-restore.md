# A proxy and the Go cache showed part of a restore

**Found by** independent model testers (areas: record, proxy).

**How it showed.** With no fault, 3 to 21 of a few thousand default lists through a proxy had some keys of a restore and not the others. `Cache.List` after a barrier did too.

**Cause.** A member is atomic only because it publishes a view between calls of Apply. The delta stream ends a response at any revision, and its receivers published every response.

**Fix.** A response that does not end at a member's published revision has `is_intermediate`. A proxy forwards reads while its revision is one of those.

The Go cache cannot forward. The first fix withheld intermediate responses up to twice the size of the largest restore, and then gave up, so a cache that was further behind still showed part of one. It also paused for 13 s behind a lagging proxy. Now the cache withholds for 250 ms, and then asks `ListVersions` whether the next revision continues a restore. If so, it advances to the revision before that restore.

Marking real boundaries in the stream was rejected. A member knows them from its record headers, but a proxy stores no headers, and receives no event for the keys that it has not selected. Every hop would need a new store of boundaries. Listing again after the limit would have broken "every change arrives once".

**Cost.** A lagging cache makes one History call every 250 ms, and needs a majority to advance. A member of `b848b8a` sets no flag, so the bug stays until the members are upgraded.

**Test.** `TestRangeReadNeverShowsPartOfOneApplyStep` in `internal/mirror`, `TestLaterPageOfProxyHasNoHeaderWithinRestore` in `internal/api`, and `TestCacheShowsNoPartOfRestoreAfterAnyBacklog` in `client`. The last replaces a test that flagged ordinary writes and expected the cache to stand still.
