# A restore did not report a key whose lease ended before the write

**Found by** independent model testers (areas: fixes of the proxy and of restores; fixes of the state machine).

**How it showed.** The server skipped the only planned key. A filtered restore still printed `Applied 1 change`, and its undo named the store's current revision, so it reverted another client's write. A restore without a filter counted correctly, but did not name the skipped key.

**Cause.** `Plan.applyBatch` ignored `lease_expired` in the response, and `addRevisions` took a response without a first revision for one of the first release.

**Fix.** Such a step counts as not written, a batch without a write adds no revision, and both paths name the key.

**Cost.** None.

**Test.** `TestRestoreReportsKeyWhoseLeaseEndsBeforeItsWrite` in `internal/revctl`.
