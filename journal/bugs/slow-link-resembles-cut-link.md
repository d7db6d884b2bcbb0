# A follower cannot tell a slow link from a cut one in time for short leases (open)

**Found by** an independent model tester (lease fixes), in [the scaled timeout](renewal-redirect-comes-too-early-or-late.md).

**How it shows.** If the round trip between members jumps to 600 ms, clients that list only followers keep about a quarter of their leases of 3 s; at 800 ms, leases of 5 s expire too. And with a steady round trip of 300 ms, a follower that can no longer send costs a sixth to a third of such leases. With syncs of 450 ms instead, it cost 6 of 60 leases of 5 s.

**Cause.** A follower redirects after twice its last round trip. That is too early in the first case and too late in the second.

**Tried.** A fixed 250 ms passes the second case, but loses leases on a steady slow link without any fault. Leaving the syncs of a commit out of the round trip kept 78 of 90 leases in the second case, against 59 to 75. It was undone: another tester then lost leases when the round trip rose to only 300 ms beside syncs of 200 ms. Redirecting only after the fallback's connect timeout was the first design, and did worse in the first case.

**Test.** `TestFollowerAnswersFirstRenewalAfterRiseInLatency` in `internal/api` is the expected failure.
