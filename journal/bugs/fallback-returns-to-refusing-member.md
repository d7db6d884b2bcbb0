# The fallback for renewals kept selecting a member that refused them

**Found by** an independent model tester (area: second fixes of the API), in the fix that moves renewals off stalled members.

**How it showed.** Three members had each been late once. Then the disk of the fourth filled. The link selected that one again about 330 times in 4.4 s, and all 30 leases of 3 s expired.

**Cause.** Endpoints that had been late were sorted after all others for good, so one that failed in another way stayed first.

**Fix.** Once that list is in use, every endpoint whose session ends moves to its end.

**Cost.** None.

**Test.** `TestEndpointThatHasJustFailedFollowsThoseThatWereLate` in `internal/upstream`.
