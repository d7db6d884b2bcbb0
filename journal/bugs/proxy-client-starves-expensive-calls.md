# One client of a proxy starved another's expensive calls

**Found by** an independent model tester (area: clients and connectors).

**How it showed.** Beside 1,000 concurrent transactions that compare 50,000 keys, another client's deletion of an empty prefix took 18 s, or over 30 s on a busy host. Beside 1,000 sorts, a list of 10,000 keys took 28 s.

**Cause.** One client could hold all 512 slots for forwarded calls. The member sees one client, so the other call waited behind 511 expensive ones.

**Attempt (`ed739a4`).** A proxy forwards at most 16 calls of one client that can load a whole range for a small response: sorted or filtered ranges, comparisons and deletions of a range, and writes of at least that cost. That is as many writes of a range as a member admits to its log. The others wait in the proxy, and expire like those that wait for memory if no leader is reachable. Naming each client to the member would have changed the protocol, and would not help with released members.

**Why it was undone.** Those calls then took 0.5 s and 2.7 s, but a proxy cannot tell a large range from a small one. An independent model tester (proxies) showed that uncontended locks took 1.1 s instead of 73 ms on a link of 50 ms, and that 30% of them exceeded 5 s behind a second proxy. Without a quorum, default reads also took the slots of serializable ones. Exemptions cured both, but waiters, elections and small prefix deletions stayed throttled. Those are ordinary use, and the flood is not.

**Fix.** The proxy puts its client's id in the metadata that already marked its calls, and the member's `FairSemaphore` serves the waiters of one connection in round robin by that id. The connection keeps one turn and one quota, so the objection to [naming clients on the client port](one-client-of-a-proxy-fails-others.md) does not apply, and nothing is throttled. A new id joins the round after the current one: in the current one, two sequential clients would starve a backlog. A member of c534272 ignores the value.

One member with 4 processors, 50,000 keys, 1,000 concurrent calls of one client, three alternating runs on a busy host:

| Flood | Another client's call | Before, s | After, s |
|---|---|---|---|
| Comparisons of all keys | Deletion of an empty prefix | 1.4, 1.5, 1.5 | 0.011, 0.013, 0.008 |
| Sorts by value | List of 20,000 keys | 10.5, 12.0, 11.8 | 0.14, 0.14, 0.19 |

The clients of a second proxy behind the first still share one turn. [Single-key writes](proxy-write-queue-filled-by-one-client.md) travel on one stream, and keep their order.

**Tests.** `TestExpensiveWriteOvertakesTheFloodOfAnotherClientOfItsProxy` in `internal/api`, and `TestSemaphoreDividesTheTurnsOfAProxyAmongItsClients`.
