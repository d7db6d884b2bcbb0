# A gateway stream could end with "invalid Read on closed Body"

**Found by** CI on a loaded host, in `TestGatewayWatchDeliversRevisionAboveLargestResponse`. It was a regression of an [earlier fix](gateway-stream-ignores-requests.md).

**How it showed.** A valid watch over HTTP/1.1 ended with InvalidArgument after its first response.

**Cause.** `net/http` returns `io.EOF` with the last bytes of a body, and closes that body at the first response. The JSON decoder drops an error that comes with a complete value, and reads again. If the response came first, that read failed, which counted as a malformed request.

**Fix.** The gateway does not read a body after its end.

**Cost.** None.

**Test.** `TestGatewayDoesNotReadBodyAfterItsEnd` in `internal/api`.
