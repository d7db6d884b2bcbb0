# The JSON gateway's copies of a response were outside the memory budget

**Found by** an independent model tester (area: stress).

**How it showed.** Three concurrent lists of 100 MB through `/v3/kv/range` took a member with a budget of 512 MiB to 1,001 MiB. The same lists through gRPC needed 176 MiB.

**Cause.** The reservation ended when the gateway's in-memory connection had read the response. The received bytes, the decoded message and its JSON were then uncharged, and the next list could start.

**Fix.** A unary call of the gateway reserves three times its response, before the read, and holds that until the HTTP response is written. An HTTP client that stalls while others need the memory is disconnected, like a gRPC client. The JSON is written in parts, which removes one more copy on HTTP/2. Twelve concurrent lists of 39 MB now succeed with a peak of 457 MiB.

The same tester took a member above its budget with 700,000 watchers and with 1.3 million leases. Both now meet [their limits](../../docs/memory.md): with 256 MiB, watchers were refused after 26,929, and grants after 353,619.

**Cost.** The largest response through the gateway is a third of that through gRPC. A larger one is refused with status 429 and a message that names the limit.

**Not charged.** The gateway's request bodies, of up to 4 MiB each, and the one response that each of its streams is writing. The latter has the same size limit. `TestGatewayChargesRequestBody` and `TestGatewayChargesResponseOfStream` show both as expected failures.

**Tests.** `TestGatewayHoldsMemoryOfItsCopiesUntilTheyAreWritten` and `TestStalledGatewayClientLosesMemoryThatOthersNeed` in `internal/api`.
