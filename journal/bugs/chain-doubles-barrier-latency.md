# The latency of a default read doubled with each proxy

**Found by** an independent model tester (clients).

**How it showed.** In a chain of eight proxies with links of 100 ms, 301 of 400 default reads on the last one timed out.

**Cause.** A proxy ran one barrier at a time for each subscription. A request waited for the running one and then for its own, at every hop.

**Fix.** After 50 ms, the next barrier starts beside the running one, with at most 32 at once. The median on the eighth proxy is then 1 s. Without that delay, a burst would take all 32 and then wait as before.

**Follow-up.** A barrier [still waited for synchronizations](chain-barriers-wait-for-synchronizations.md).

**Test.** `TestBarrierOfProxyDoesNotWaitForPreviousOne` in `internal/api`.
