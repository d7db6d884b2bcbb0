# A stream of the gateway silently ignored requests

**Found by** an independent model tester (clients).

**How it showed.** Once the requests of one `/v3/watch` stream added up to 4 MiB, the next got neither a response nor an error, and the stream stayed open.

**Cause.** The size limit counted the whole body. The generated handler treats any failure to read or decode as the end of the requests, which does not end a watch. So a malformed request had the same effect. So had the first response over HTTP/1.1, at which `net/http` discards the unread body.

**Fix.** The limit applies to each request. A request that is too large or malformed ends the stream with InvalidArgument. A response that starts before the end of the body enables full duplex.

**Cost.** Such an HTTP/1.1 connection is not reused. Unlike etcd, a stream does not tolerate text that is no JSON after its last request.

**Tests.** `TestGatewayStreamLimitsEachRequestAndNotTheirSum`, `TestGatewayStreamEndsAtMalformedRequest` and `TestGatewayAnswersEachRequestOfLongHTTP1Body` in `internal/api`.
