# A failover to a distant upstream proxy loses leases of 3 s (open)

**Found by** a developer, from a lead that nobody had reproduced.

**How it shows.** A proxy lists two proxies. The selected one is cut off from its member, and the other has a round trip of 200 or 400 ms to it, with TLS. Each of four runs lost 5 to 8 of 15 leases of 3 s, and none of 5 s. Two runs without that delay lost nothing.

**Cause.** In part, the repeated renewal waits until the distant proxy has opened its second connection, although its first one works. The rest of the delay was not analyzed.

**Attempt.** A proxy ignored the mark of a repeated stream while its second connection reached no leader. Three runs with 200 ms lost nothing, but each of three with 400 ms lost 5 leases. It was dropped, because such streams would again [double a slow renewal at each hop](proxy-chain-multiplies-renewals.md).

**Wrong guess.** Pausing the selected proxy lost nothing, with round trips of up to 600 ms.

**Test.** `TestRepeatedRenewalDoesNotWaitForConnectingFallback` in `internal/api` is an expected failure that shows the wait, not the loss.
