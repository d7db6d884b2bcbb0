# A proxy whose only endpoint had a full disk refused writes of one key

**Found by** an independent model tester, who saw it once. It was then reproduced with a real link and real API servers, over a backend that refuses commands as a full member does.

**How it showed.** A deletion through the proxy failed with `there is no connection available` at each attempt, although the member's own clients could delete, and so free the disk.

**Cause.** A stalled member forwards unary calls to another member, but never those of the Delta service, whose clients select a server themselves. A proxy sends every small write of one key through that service, and had no other server to select.

**Fix.** If all its attempts were refused within a second, the proxy sends the write as a unary call. That refusal means that nothing was written. Forwarding on the member was rejected: proxies with other endpoints would then stay on the stalled one. The limit of a second keeps a proxy without any session from waiting for one twice.

**Cost.** In that state, each write still opens three sessions before it is forwarded.

**Test.** `TestProxyWhoseOnlyEndpointHasFullDiskDeletesThroughIt` in `internal/api`.
