# Calls through a proxy waited for a slot without a timeout

**Found by** an independent model tester (clients).

**How it showed.** With no member reachable and more concurrent calls than the proxy has slots, calls failed far later than the promised 7 s: after 20 s in the test.

**Cause.** A call's timeout began when it had a slot, so each group of calls added its time to the wait of all later ones.

**Fix.** The wait for a slot ends after 7 s with `too many requests`. A call that gets its slot late, while the link reaches no leader, fails at once as not sent.

**Test.** `TestCallsThatWaitForSlotsFailInTimeWithoutServer` in `internal/upstream`.
