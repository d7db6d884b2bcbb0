# Five deviations from etcd's gRPC server

| How it showed | Cause | Fix |
|---|---|---|
| A client that pinged every second lost its TLS connection | The limit on pings was copied from etcd's options. etcd serves TLS through `net/http`, where they have no effect | The limit covers only plaintext connections |
| A ping with grpc-go's estimation payload was never answered on an idle connection | Its acknowledgement waited for the next write | A timer sends it after 2 s. A connection with a write between the first and the second second still needs no extra one |
| `grpc-timeout` did not end a call whose request had not arrived | Only handlers watched deadlines | One timer for each connection. Calls with equal timeouts reset it once per timeout, not once per call |
| `Health/Watch` and `Health/List` were Unimplemented, and `Check` accepted any service name | Only `Check` was written | As in etcd |
| `dbSizeQuota` was 0, and tools divide by it | There is no quota by default | Status reports what the metric already did: the size that would fill the disk |

**Tests.** `TestFrequentPingsKeepTLSConnection`, `TestEstimationPingIsAcknowledgedOnIdleConnection` and `TestDeadlineEndsCallWhoseRequestHasNotArrived` in `internal/grpcserver`; `TestHealthService*` in `internal/api`; `TestEveryResponseFieldOfEtcdIsSet` in `test/differential`.
