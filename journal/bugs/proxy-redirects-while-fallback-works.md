# A proxy redirected renewals that its second connection was about to answer

**Found by** an independent model tester (lease fixes).

**How it showed.** A proxy listed all members, its own could not send, and commits took over 500 ms. Clients kept 19 to 43 of 45 leases of 5 s.

**Cause.** The proxy passed its member's redirect on after 500 ms, whatever the state of the second attempt.

**Fix.** It waits while its second connection reaches a leader, as a member does.

**Test.** `TestProxyWaitsForSlowFallbackAfterRedirectOfItsMember` in `internal/api`.
