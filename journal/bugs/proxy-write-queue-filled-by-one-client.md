# One client filled a proxy's queue of writes, and another's puts failed

**Found by** an independent model tester (area: clients and connectors).

**How it showed.** Beside 2,000 concurrent puts of 100 KB, 24 of a sequential client's 41 small puts got `too many requests`. Now none of 102 does.

**Cause.** All clients shared one FIFO queue, which refused every write while it was full.

**Fix.** A full queue has a reserve of a quarter of its limit, for clients whose unsent bytes are below a quarter of the free reserve. With that alone, the small put still waited 700 ms for the whole queue. So the queue is also ordered by self-clocked fair queueing, which keeps each client's order, and the put takes 73 ms. Servers accept ids in any order.

**Cost.** The queue can hold a quarter more, and each write takes a binary search.

**Limits.** Sent writes, at most 1,024, are not overtaken, and the member admits or refuses them as those of one connection.

**Tests.** `TestFullQueueHasBoundedReserveForOtherClients`, `TestWriteOfAnotherClientBypassesFullQueue` and `TestNewClientsDoNotStarveOrReorderQueuedWrites` in `internal/upstream`.
