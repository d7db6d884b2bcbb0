# Renewed leases expired behind a proxy

**Found by** independent model testers (areas: reports, remainder).

**How it showed.**

- Of 1,300 clients of one proxy, 280 lost their lease, with no fault.
- With `--max-concurrent-streams=100` on the members, every forwarded call hung from the 98th lease holder on.
- When the proxy's member lost its peers, all leases of 3 s and some of 5 s expired.
- A graceful stop of that member ended the clients' streams.

**Cause.** The proxy relayed each client's `LeaseKeepAlive` as a stream of its own, on its one upstream connection. The streams used up that connection's allowance, stayed on a failed session during its drain of 2 s, and passed on the member's final status.

**Fix.** The proxy ends the stream itself. `upstream.Renewer` sends the renewals of all clients on one stream, and repeats the unanswered ones on the next session. A renewal that fails, or has no answer after 250 ms, is also sent by a second `Renewer` with its own link, which leaves a server at its first error.

Following the main session was not enough by calculation: it changes 1 to 2 s after a partition, and clientv3 renews a lease of 3 s with 1.5 to 2 s left. Ending that session sooner would give writes an unknown outcome in every election.

**Cost.** A second upstream connection while renewals are late. A late renewal can be applied twice, which only extends the lease that its client asked to extend.

**Tests.** `TestRenewalsOfAllClientsOfProxyShareOneUpstreamStream` and `TestRenewalStreamOfProxyOutlastsItsMember` in `internal/api`.
