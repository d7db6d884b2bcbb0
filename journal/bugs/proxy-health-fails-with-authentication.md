# With authentication, every proxy failed /health

Found by an independent model tester at 05957d78.

**Symptom.** From `auth enable` on, a proxy that served all calls answered `/health` with 503, so a load balancer would remove all proxies.

**Cause.** The proxy listed the alarms as a call of its HTTP client, which has no identity.

**Fix.** It lists them as itself. No other call of a proxy went through the forwarder without a client.

**Test.** `TestHealthNeedsNoIdentityOnAnyPath` in test/access, also for a chain.

**Cost.** None.
