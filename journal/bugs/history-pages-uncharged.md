# Streams that read history built their pages outside the memory budget

**Found by** an independent model tester (area: stress).

**How it showed.** 1,000 calls of Watch, `Subscribe` or `ReadEvents` on one connection read two past updates of a value of 750 KiB. A member with a budget of 512 MiB reached 1,369 to 1,896 MiB, although the client read all the time.

**Cause.** A handler checked the share of unread messages before it queued for a slot of the storage. All callers passed while nothing was unread, and each then built a whole page. `ReadEvents` had no check. Subscribers that raced for one recent event also each allocated its encoding.

**Fix.** `watch.acquireSlot` repeats the check once it has the slot, and gives the slot back if it fails. A page counts as unread from the end of its read, before the slot is released. A call that holds a page never waits for memory, since only sending the page frees it. The parts of a large revision pass the same check. A mutex makes one subscriber encode an event.

Reserving from the response shares, as Range does, was rejected: a stalled holder of those loses its whole connection, so one slow watcher would end its neighbours. Charging the largest possible page in advance was rejected because watchers that share a read would each pay for it.

**Cost.** While unread messages fill their share three times, lagging watchers wait on connections with over 1 MiB unread. Each other connection can still hold one page.

**Test.** `TestReadsOfHistoryWaitForUnreadPages` in `internal/api`.
