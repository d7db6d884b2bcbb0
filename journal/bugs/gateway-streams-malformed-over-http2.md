# The gateway's streams failed over HTTP/2 with curl and Node

**Found by** an independent model tester (area: watch).

**How it showed.** `/v3/watch`, `/v3/lease/keepalive` and `/v3/maintenance/snapshot` returned no byte on a TLS listener, and curl reported PROTOCOL_ERROR.

**Cause.** grpc-gateway sets `Transfer-Encoding: chunked`, and `responseWriter` passed every field on. HTTP/2 forbids connection-specific fields. Go's client ignores them, so the tests passed.

**Fix.** `WriteHeader` omits the five fields that RFC 9113 names.

**Cost.** None.

**Test.** `TestHTTPResponseOmitsConnectionSpecificFields` in `internal/grpcserver`, which reads the frames.
