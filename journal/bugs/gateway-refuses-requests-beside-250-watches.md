# 250 gateway watches blocked their HTTP/2 connection

**Found by** an independent model tester (clients).

**How it showed.** Beside 250 `/v3/watch` streams, every further request of the connection failed at its deadline.

**Cause.** A connection had at most 250 requests other than gRPC calls, but advertised 65,536 streams. The client therefore opened no second connection, and repeated each refused request on the same one.

**Fix.** These requests have a quota of the memory budget, of which 250 are guaranteed to each connection. It is twice the limit on streams, so watches cannot fill it. Beyond it, a request gets status 429 at once. Charging them to the quota of streams was rejected: a gateway watch would count twice, and watches could still exclude writes.

**Cost.** One connection can have more goroutines, within the budget.

**Test.** `TestHTTPRequestsOfOneConnectionAreLimitedByTheBudget` in `internal/grpcserver`.
