# Streams copied recent events before anything counted them

**Found by** reading the code for the mistake behind [uncharged history pages](history-pages-uncharged.md), after one run of `test/resources` with a budget of 256 MiB had peaked at 346 MiB. That run had no heap profile, so this is not known to be its cause.

**Cause.** `Subscribe` checked the share of unread messages, and then copied the recent events into its response. A watch did the same for each part of a large recent revision. Any number of streams can pass the check while the first are still allocating, above all while the garbage collector delays allocations.

**Fix.** A subscriber's response refers to the shared encodings of its events. A part is copied under one of a few slots, after a repeated check, and is charged before the slot is released. These slots are separate from those of storage, so that a current watcher never waits for a throttled read.

**Cost.** None measured.

**Tests.** `TestSubscribeResponseSharesLargeEvents` in `internal/wire`, and `TestPartOfRecentRevisionWaitsForMemoryAndIsCharged` in `internal/watch`.
