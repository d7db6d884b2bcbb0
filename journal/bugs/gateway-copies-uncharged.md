# The JSON gateway's copies of a response were outside the memory budget

**Found by** an independent model tester (area: stress).

**How it showed.** Three concurrent lists of 100 MB through `/v3/kv/range` took a member with a budget of 512 MiB to 1,001 MiB. The same lists through gRPC needed 176 MiB.

**Cause.** The reservation ended when the gateway's in-memory connection had read the response. The received bytes, the decoded message and its JSON were then uncharged, and the next list could start.

**Fix.** A unary call of the gateway reserves three times its response, before the read, and holds that until the HTTP response is written. An HTTP client that stalls while others need the memory is disconnected, like a gRPC client. The JSON is written in parts, which removes one more copy on HTTP/2. Twelve concurrent lists of 39 MB now succeed with a peak of 457 MiB.

The same tester took a member above its budget with 700,000 watchers and with 1.3 million leases. Both now meet [their limits](../../docs/memory.md): with 256 MiB, watchers were refused after 26,929, and grants after 353,619.

**Cost.** The largest response through the gateway is a third of that through gRPC. A larger one is refused with status 429 and a message that names the limit.

**Request bodies.** The first fix left them uncharged, at up to 4 MiB each. A body above 16 KiB now counts three times in the share of requests while it is read, and until the call has its answer. That charge replaces the server's own for the same request. One that does not fit gets status 429, also on a stream, and a stalled one loses its connection when others need the share. Waiting for memory was rejected, since bodies that each hold a part would wait for each other. The cost: a large put through the gateway takes four times the share that it takes through gRPC, so fewer run at once.

**Responses of streams.** They were uncharged too. gRPC's client has no hook between a message's length and its body, so a reservation would come after the allocation. The gateway now [converts them in parts](gateway-watch-stuck-at-large-revision.md), and needs none.

**Tests.** In `internal/api`: `TestGatewayHoldsMemoryOfItsCopiesUntilTheyAreWritten`, `TestStalledGatewayClientLosesMemoryThatOthersNeed`, `TestGatewayChargesRequestBody`, `TestStalledGatewayBodyLosesMemoryThatOthersNeed`, `TestGatewayHoldsOnlyPartsOfResponseOfStream` and `TestGatewayOfProxyChargesResponseOfDeltaWrite`.
