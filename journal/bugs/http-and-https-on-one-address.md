# `http://` and `https://` on one client address failed to start

**Found by** an independent model tester.

**How it showed.** The member exited with `address already in use`. etcd serves both.

**Cause.** Each URL opened its own listener.

**Fix.** Two such URLs in `--listen-client-urls` share a listener, which peeks at the first byte to recognize a TLS handshake. The `http` URL needs `--allow-plaintext` off loopback, as any other does.

**Cost.** One system call for each connection of such a listener.

**Test.** `TestOneClientAddressServesPlaintextAndTLS` in `cmd/revstore`.
