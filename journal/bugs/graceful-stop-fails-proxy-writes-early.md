# A graceful stop failed a proxy's writes after 1 s

**Found by** a developer, from a lead that nobody had reproduced.

**How it showed.** A member received SIGTERM while commits took 1.5 s. Its own client's put succeeded. A put and a lease grant through a proxy failed after 1.1 s, with an unknown outcome.

**Cause.** A stopping server gives its calls 2 s, but ends its heartbeats at once. The proxy closed the connection after a second of silence.

**Fix.** If the heartbeats have ended with `server stopped`, the connection may be silent for 2 s. New calls and renewals still move at once.

**Cost.** If a server announces its stop and then hangs, the calls in flight fail or move after 2 s instead of 1 s.

**Wrong guess.** The lead named writes that take over 2 s. Those fail for the member's own clients too, as [documented](../../docs/operations.md). The proxy's page had omitted that limit.

**Test.** `TestCallOutlastsSilenceOnlyOfStoppingServer` in `internal/upstream`.
