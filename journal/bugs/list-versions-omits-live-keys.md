# ListVersions omitted live keys when the window passed its page token

**Found by** an independent model tester (storage).

**How it showed.** A page ended inside a transaction of 100 keys, and the window then reached that revision. The listing ended without an error, with 30 of the keys.

**Cause.** To avoid duplicates, the scan of versions that predate the window skipped the token's whole revision, although only a part of it had been listed.

**Fix.** A token names a key only while its revision is partly listed. While that is the oldest readable revision, its events still exist, and the listing completes it. If the window has passed it and it still has a live version, the call fails with the compacted error. The events of a revision are in the order of its transaction, which is gone by then, so the listed keys cannot be told from the others. Listing all of them again would have repeated versions.

**Same mistake.** If the window passed the first page's revision, a key that was overwritten meanwhile had no entry either. From cluster version 3 the token carries that revision, and the call fails in the same way.

**Cost.** A client must repeat such a listing. Tokens have a second format, which is issued only once every member reads it.

**Tests.** `TestListVersionsCompletesRevisionThatHasBecomeTheOldest` and `TestListVersionsFailsInsteadOfOmittingLiveKeys` in internal/mvcc.

**What failed.** The first fix returned the error as soon as the window reached the revision. That was correct, but it refused the tester's listing, which could still be answered exactly.
