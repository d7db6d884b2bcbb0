# A lease of 3 s can expire while its client is redirected (partly open)

**Found by** an independent model tester (lease fixes).

**How it showed.** Clients of two proxies, one of whose only member could not send, lost 12 to 37% of their leases of 3 s. Clients of five members, two of which could send only to each other, lose about a tenth. Leases of 5 s survive both.

**Cause.** The proxy took the member's reset for an ordinary error, and tried that member four times on each connection. And clientv3 uses a stream as soon as it has opened it, which ends gRPC's own repetition of a reset call. So it usually waits 500 ms, and its round robin can select a faulty endpoint again.

**Fix.** A proxy takes a reset for a redirect, and does not repeat a redirected renewal on its only endpoint. Five runs then lost 1 of 300 leases.

**Open.** The second cause. An immediate error instead of the reset was tried, and kept 32 of 40 leases against 35 to 39. Only closing its connections takes a member out of the rotation, which would give the writes on them an unknown outcome.

**Tests.** `TestRenewerTakesResetOfItsStreamForRedirect` and `TestFallbackDoesNotRepeatRenewalThatItsOnlyServerRedirects` in `internal/api`. `TestClientLeavesFollowerThatCannotSend` is the expected failure.
