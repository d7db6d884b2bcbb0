# The Go cache refused the last proxy of the longest chain

**Found by** an independent model tester (clients).

**How it showed.** `OpenCache` on the eighth proxy of a chain failed, and reported a cycle.

**Cause.** The cache shares the proxy's link, which counted it as a ninth hop.

**Fix.** A link that serves nobody cannot be a part of a cycle, and is exempt.

**Test.** `TestProxyRefusesChainAboveHopLimit` in `cmd/revstore`.
