# revbench failed at one slow handshake

**Found by** CI on a loaded host, in three subtests of `TestOneWrongAnswerFailsRun`.

**How it showed.** Opening a run failed with `handshake (check the TLS flags): context deadline exceeded`.

**Cause.** A pool made one attempt of 5 s for each connection, whatever its request timeout. The server was the test's grpc-go proxy in the same starved process, so the suspected change of `internal/grpcserver` had no part in it.

**Fix.** If no connection opens and an attempt has timed out, the pool waits for its further attempts until the request timeout. A longer attempt was rejected, because it would slow the failover from a paused server.

**Cost.** An endpoint that never answers is reported after the request timeout.

**Test.** `TestNewPoolRepeatsHandshakeThatTimedOut` in `internal/bench/rpc`.
