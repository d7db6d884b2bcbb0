# Each proxy of a chain doubled a slow renewal

**Found by** an independent model tester (lease fixes).

**How it showed.** With syncs of 300 ms, a chain of four proxies kept about half of 3,000 leases of 10 s. Direct clients kept all.

**Cause.** Every proxy sent a second copy of each renewal after 250 ms, also of the copies that it had received.

**Fix.** The second connection marks its stream, and a proxy sends a marked renewal only on its own second connection. A chain of n proxies thus makes n + 1 copies.

**Test.** `TestChainOfProxiesAddsOneCopyOfSlowRenewalPerHop` in `internal/api`.

**What was wrong at first.** A marked renewal never used the first connection. A second tester lost leases behind a proxy that could open no new connection. The first one is now used once the second has failed or is disconnected (`TestProxySendsRepeatedRenewalOnItsLinkIfItsFallbackCannotConnect`).
