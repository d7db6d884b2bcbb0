# A write that a member forwarded to etcd could be sent twice

**Found by** an independent model tester (migration), by reading. Another (operator's tools) reproduced the failed calls.

**How it showed.** A server that answers a put with Canceled received it repeatedly from one forwarded call. A command with other addresses in `--from` also ended all forwarded calls in flight.

**Cause.** The connection of a clientv3 client includes its retry interceptor, which repeats any call after Canceled or DeadlineExceeded while the caller's context lasts. New addresses closed the client.

**Fix.** The client makes one attempt. New addresses are set on the existing client, unless their scheme differs.

**Cost.** None.

**Tests.** `TestWriteThatEtcdCancelsIsSentOnce` and `TestChangeOfEtcdEndpointsKeepsWriteInFlight` in internal/upstream.
