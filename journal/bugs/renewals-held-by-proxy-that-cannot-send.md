# A proxy whose requests are lost holds its clients' renewals

**Found by** a developer, from a lead that nobody had reproduced.

**How it shows.** A relay between a proxy and its only member passes responses but no requests. Clients that also list a healthy proxy lost 4 of 10 leases of 5 s, and 4 of 10 of 30 s. With both directions stalled they lost none.

**Cause.** The proxy ends a renewal stream only if both its connections are disconnected. The first one still receives heartbeats that name a leader.

**Attempt.** Ending the stream once a renewal is 7 s old kept the leases of 30 s, but not those of 5 s. On a working link with a round trip of 8 s, clientv3 then gave up 4 of 4 leases of 30 s, and none without the change. It was dropped.

**Fix.** A session sends a counter every 250 ms, and heartbeats echo it. A constant delay only shifts the echoes, whereas lost requests stop them. After 8 heartbeats and 2 s without a new echo, the connection counts as disconnected for renewals. The session stays open, because a congested uplink also stops the echoes for a while, and its writes can still succeed. A server that never echoes is not judged.

**Test.** `TestProxyWhoseRequestsAreLostEndsStreamWithUnansweredRenewal` in `internal/api`.
