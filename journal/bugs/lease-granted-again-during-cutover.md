# A lease whose id was granted again during a cutover never expired

**Found by** an independent model tester (migration).

**How it showed.** Of 100 clients that chose their lease ids, 4 to 9 had a TTL of 9,000,000,000 s after the cutover.

**Cause.** Leases are copied before and after the fence, and the second pass skipped every id of the first, also if that lease had been revoked since. The lease kept the placeholder TTL, or that of its predecessor.

**Fix.** The second pass reads every TTL again, and sends only those that differ.

**Cost.** Writes wait for one request per lease, 64 at a time.

**Tests.** `TestCutoverCopiesLeaseThatIsGrantedAgain` in test/migration.

**Rejected.** Forgetting only the leases that were read as revoked: an id that returns with another TTL between the passes would still expire early or late.
