# The JSON gateway ended a truncated response as a success

**Found by** an independent model tester (area: watch).

**How it showed.** An HTTP/2 client paused for 3 s within a range of 20 MB. It got status 200, a regular end of the stream and 4 of 20 keys, and `curl --fail` exited with 0.

**Cause.** The sweep of unread messages discards a call's output and sets its status. gRPC sends that in trailers. For a plain HTTP request, `Stream.appendTrailers` ignored it.

**Fix.** An HTTP request that ends with an error is reset with INTERNAL_ERROR. That also covers an exceeded input quota, and the gateway's streams. curl now exits with 92.

**Cost.** None.

**Test.** `TestAbortedHTTPResponseResetsItsStream` in `internal/grpcserver`.
