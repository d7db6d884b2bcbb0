# All clients of the gateway shared the limits of one connection

**Found by** an independent model tester (gateway), in three scenarios.

**How it showed.** After one connection had opened 1,024 watches, no other could open one, and 8 of 24 leases expired because their renewal streams were refused. 800 stalled watches delayed the events of another connection by 2 to 4 s. A stalled backup on a proxy ended the watches of all other connections.

**Cause.** The gateway calls the server over shared in-memory connections. The server counted each of those as one client, for its guaranteed quotas, for the pause at unread messages, and for the disconnection of a stalled client. Unary calls shared their quotas in the same way.

**Fix.** Each call names its HTTP connection in metadata that only these connections may use, and that replaces any value from the client. Each name has its own quotas and turns, including the streams reserved for renewals.

**Cost.** Many HTTP connections can use more memory beyond the limits, as gRPC connections can.

**Tests.** `TestEachGatewayConnectionHasItsOwnQuotaOfStreams` and `TestDisconnectionOfGatewayClientKeepsStreamsOfOthers` in `internal/api`.

**Second round.** A second tester found a regression: beside 100 busy connections, an idle gateway connection's scan waited 2.3 s instead of 50 ms. Each call had a new identity, and a new identity is last in every queue. The call now has that of its HTTP connection. And `--max-concurrent-streams` still applied to the in-memory connection, so 300 stalled puts delayed another connection's read by 13 s. That connection is now exempt. `TestGatewayCallsOfOneConnectionKeepItsIdentity` and `TestGatewayConnectionsDoNotShareLimitOnConcurrentCalls` show both.
