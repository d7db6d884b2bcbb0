# One client filled a proxy's queue of writes, and another's puts failed

**Found by** an independent model tester (area: clients and connectors).

**How it showed.** Beside 2,000 concurrent puts of 100 KB, 24 of a sequential client's 41 small puts got `too many requests`.

**Cause.** All clients shared one FIFO queue, which refused every write while it was full.

**Attempt (`e3ce915`).** A full queue has a reserve of a quarter of its limit, for clients whose unsent bytes are below a quarter of the free reserve. With that alone, the small put still waited 700 ms for the whole queue. So the queue is also ordered by self-clocked fair queueing, which keeps each client's order, and the put takes 73 ms. Servers accept ids in any order.

**Why it was undone.** An independent model tester (proxies) found two regressions without any fault. The order counted only bytes, so beside many small puts, one of 100 KB took 7 s instead of 0.25 s. A fixed cost for each write cured that. But a client above its share with a 2 s timeout completed no write at all, instead of 140 to 280 a second: each was sent just before its deadline. Not charging canceled writes did not help. A downstream proxy is one such client, so this is worse than a refusal that says "not applied".

**Fix.** The reserve without the fair order, for clients with less than a 64th of the limit in the queue. Their writes wait for the queue instead of failing.

**Test.** `TestFullQueueAcceptsWritesOfOtherClientsWithinItsReserve`.

**Open.** They still wait. `TestSmallWriteOvertakesTheQueuedWritesOfAnotherClient` in `internal/upstream` is the expected failure.
