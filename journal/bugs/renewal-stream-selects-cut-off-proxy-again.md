# clientv3 could select a cut-off proxy for its renewals again and again

**Found by** the author of [an earlier fix](renewals-held-by-proxy-without-members.md), who lost 1 of 15 leases of 3 s in one run.

**How it showed.** With a member and a disconnected proxy as endpoints, a new renewal stream failed whenever the round robin selected the proxy. clientv3 waits 500 ms after each failure. Its other calls advance the same round robin, so one call between two attempts selects the proxy each time.

**Cause.** The proxy accepted the stream, and ended it with a status. gRPC repeats no call that a server has begun to process.

**Fix.** A proxy whose two connections reach no leader resets a new renewal stream with `REFUSED_STREAM`. gRPC's client repeats such a call at once on its next endpoint, though for clientv3 [only if the reset wins a race](short-lease-expires-during-redirects.md). Closing the client's connection was rejected, since that ends its watchers too.

**Cost.** gRPC repeats a call only once, so a second cut-off proxy, or another call between the two selections, can still cost 500 ms. With one endpoint, the error names the reset instead of the missing leader.

**Test.** `TestRenewalStreamSkipsDisconnectedProxyInSameAttempt` in `internal/api`.
