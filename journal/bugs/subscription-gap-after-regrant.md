# A subscription omitted events when a revoked permission was granted again

**Found by** an independent tester who read the permission checks, and then revoked and granted a permission under writes.

**How it showed.** A call of `Delta.Subscribe`, which feeds the Go client's cache and every proxy, continued without some
events: 4,638 gaps in 785 revocations with 120 subscriptions and `GOMAXPROCS=2`. Two earlier runs with 12 and 36 caches on
servers without that limit had shown none.

**Cause.** The dispatcher took a page, found the permission missing, discarded the page and woke the handler to end the
call. The handler checked again, and passed if the grant had been applied meanwhile. Watch already kept its error.

**Fix.** The first failed check ends the call. The client then resumes from its own revision.

**Test.** `TestSubscriptionOmitsNoEventBetweenRevocationAndGrant` in `internal/api` applies the grant before each check in turn.
