# A lagging proxy accepted no session, so renewed leases expired

**Found by** an independent model tester (area: clients).

**How it showed.** A proxy on a link of 4 MiB/s was 30 s behind a burst, and the connections of its downstream proxy were reset once. Every put through the downstream proxy failed, and a lease of 15 s expired although its client renewed it. `OpenCache` on the lagging proxy failed too.

**Cause.** A session begins with a subscription to no keys, for its heartbeats. A proxy answered the first request of any subscription only after its backlog, and the client disconnects after a second of silence.

**Fix.** A first request without a start revision, a selection and a sync id waits for at most 250 ms if the proxy has a leader. Only the server changes, so a downstream proxy of `b848b8a` gets a session too.

The first idea was to omit the wait. But it also keeps a proxy that has lost its member from selecting its own downstream proxy, which reports a leader until its next heartbeat.

**Cost.** A link with several endpoints can now select a lagging proxy. It leaves once that has confirmed no barrier for 2 s and another endpoint does. A lagging proxy of `b848b8a` keeps the bug.

The fix left [a loss at a failover](lagging-failover-expires-leases.md), and caused two regressions: [a return to a lagging proxy](return-to-lagging-proxy.md) and [a cycle of three](cycle-of-three-proxies-selected.md).

**Test.** `TestLaggingProxyAcceptsSessions` in `cmd/revstore`.
