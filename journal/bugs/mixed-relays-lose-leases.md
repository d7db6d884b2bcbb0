# Relays of c534272 and of this release lost leases together

**Found by** an independent model tester, with real processes: three members under TLS, and four clientv3 clients on each route, each
with leases of 3, 5 and 10 s. One member was cut off for 13 s.

| The member is cut off from | Route of the renewals | Lost of 12 with only c534272 | Mixed | Fixed |
|---|---|--:|--:|--:|
| The leader | Earlier proxy, new member | 0 | 12 | 0 |
| The leader | Earlier proxy, new proxy, earlier member | 0 | 12 | 0 |
| All others | Two new proxies, each with one earlier member | 0 | 2 | 0 |

**Causes.** An earlier proxy renews only on a connection whose heartbeats name a leader, and the [new relay](../relay.md) no longer
forwarded them. No order of the upgrade avoided that in a chain. And an earlier server answers an empty batch at once, so a new proxy took
every probe for a success, and kept its clients.

**Fix.** A server that relays renewals sends those heartbeats itself, while its probe reaches a leader. That needs no forwarded stream or
count of hops. A probe now renews lease 0, which an earlier server answers only after a commit.

**Tests.** `TestEarlierProxyKeepsLeaseWhileItsMemberRelaysRenewals` in `test/upgrade`, and `TestProbeOfEarlierMemberWithoutLeaderFails` in
`internal/api`.
