# A batch of renewals had a data race

Found by the race detector in CI, once, in `TestChainOfProxiesAddsOneCopyOfSlowRenewalPerHop` on a saturated host.

The receiver of `exchangeRenewals` shortened the variable that its sender's goroutine had captured. The sender reads it before any response exists, so no wrong
renewal is known, but only the network ordered the two. The receiver now has its own variable. No test forces the race; that one covers the code under the detector.
