# During a migration, new watches hung on a silent member of etcd

**Found by** an independent model tester (area: fixes of memory, leases and listeners).

**How it showed.** With one of three etcd members paused, a third of new watches waited 15 to 60 s for their creation, while reads took under a second. It was a regression of the relay that passes large watch responses on in parts.

**Cause.** The relay took a random endpoint, and counted it as usable once it had a connection. The kernel accepts one for a paused process. Only the ping timeout ended the stream, and the client's retry drew again.

**Fix.** The relay sends a health check to the endpoints in random order, 100 ms apart, and opens the stream on the first that answers. The peer of a call of the gRPC client would have been no substitute: it is an address without the name that TLS verifies, and that client needs up to 15 s to notice a silence.

**Cost.** One more round trip to etcd for each new watch stream, and 100 ms for each silent member that is drawn before a live one.

**Test.** `TestForwardedWatchAvoidsSilentEtcdMembers` in `internal/api`.
