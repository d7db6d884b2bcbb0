# A burst of TLS handshakes expired renewed leases

Found by an independent model tester at 05957d78.

**Symptom.** 3,000 clients connected at once to each of three members with two processors and an RSA-4096 key. The leader stepped down, writes took up to 11 s, and 0 to 30 of 30 leases expired in four runs.

**Cause.** Each handshake had its own goroutine, so thousands with about 8 ms of work were runnable.

**Fix.** A listener computes at most one RSA signature for each processor at a time, and none after a wait of 20 s. Peers have their own limit. In one run afterwards, no lease expired, and the slowest put took 172 ms.

**Test.** `TestHandshakeWithRSAKeyWaitsForProcessor` in internal/node.

**Cost.** Handshakes are served in order, so a client that reconnects during such a burst still waits for it. That burst took 29 s, against 12 to 18 s in the tester's runs; the load of the host differed.
