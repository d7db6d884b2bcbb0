# A JSON watch response above 16 KiB spanned HTTP chunks

**How it showed.** etcd3gw decodes each chunk by itself, and silently stopped.

**Cause.** The gateway converts large responses in parts, to bound its memory.

**Fix.** Over HTTP/1, a response of up to twice the receive limit takes memory from the pool of large responses, and is written at once. If that pool is exhausted, it is still written in parts.

**Test.** `TestGatewaySendsWatchResponseAsOneChunk`.
