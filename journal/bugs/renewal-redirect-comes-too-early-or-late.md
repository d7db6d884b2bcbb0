# A member redirected renewals too late, or too early

**Found by** an independent model tester (proxy fixes), in [the fix for members that cannot send](renewals-held-by-member-that-cannot-send.md).

**How it showed.** Leases expired in three cases: two followers that could send only to each other; leases of 3 s on one follower that could not send; and a member without a leader whose fallback had a delay of 150 ms.

**Cause.** A fallback counted as useful if its server named a leader, which a follower that only hears one does too. The test of the follower began after 500 ms, and waited for the fallback's connect timeout. A member without a leader ended the stream after 500 ms, even while its fallback was about to answer.

**Fix.** A fallback counts once its server has confirmed a read barrier. The follower's test begins after 250 ms, and while its barrier is overdue, new streams are reset. A member without a leader waits for a fallback that counts.

**Regression.** The first version gave that barrier 250 ms, so a healthy follower 300 ms from its leader redirected every renewal. An independent model tester (lease fixes) lost 10 of 15 leases. Now one barrier serves all streams and outlasts them, and its timeout is twice the last round trip, from 250 ms to 2 s. `TestFollowerOnSlowLinkStopsRedirectingRenewals` shows it.

**Results.** The first case passes. The second went from 34 lost leases of 350 to [4 of 750](short-lease-expires-during-redirects.md). The third went from 0 to 12 or 13 of 15.

**Open.** For its first round trips, a fallback on a slow link cannot be told from one that is cut off. Waiting longer would lose the leases of clients that have a better endpoint.

**Tests.** In `internal/api`: `TestFollowerEndsRenewalStreamIfItsFallbackCannotSendEither`, `TestFollowerThatCannotSendDoesNotWaitForConnectTimeoutOfFallback`, `TestFollowerThatCannotSendRefusesNextRenewalStream` and `TestMemberWithoutLeaderWaitsForSlowFallback`. `TestMemberWithoutLeaderWaitsForFallbackThatIsStillConnecting` is the expected failure.
