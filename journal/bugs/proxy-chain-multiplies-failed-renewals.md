# Each proxy of a chain multiplies a failed renewal (open)

**Found by** a developer, from a lead that nobody had reproduced.

**How it shows.** A relay in front of the member fails every renewal. With `ResourceExhausted`, one renewal through 1, 2 and 3 proxies opens 2, 4 and 8 streams. With `Unavailable` it opens 8, 45 and 274, and its client gets the error after 0.3, 2 and 11 s.

**Cause.** Each proxy tries both its connections, each up to four times after `Unavailable`, whatever the next proxy has tried.

**State.** No fix has been built. Keeping a repeated renewal off the first connection has [lost leases before](proxy-chain-multiplies-renewals.md).

**Test.** `TestChainOfProxiesAddsOneCopyOfFailedRenewalPerHop` in `internal/api` is the expected failure.
