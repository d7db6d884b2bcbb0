# A proxy left a current upstream proxy for its lagging preferred one

**Found by** an independent model tester (area: proxies). It was a regression of [this fix](lagging-proxy-accepts-no-session.md).

**How it showed.** Proxies listed one proxy that was always 4 to 5 s behind, and one that was current. They returned to the first repeatedly, and events arrived about 3 s late.

**Cause.** A lagging proxy now accepts the candidate session. The link checked only whether that was stalled at the end of the probation, and it is not for 3 s after each barrier.

**Fix.** A link does not return to a proxy whose last heartbeat has `is_intermediate`, or that has stalled at any time of the probation. The flag alone would not suffice, because members of `b848b8a` do not set it.

**Cost.** One stall delays the return to a proxy by another probation. A lag below 2 s without the flag does not prevent a return.

**Test.** `TestLinkDoesNotReturnToLaggingProxy` in `internal/upstream`.
