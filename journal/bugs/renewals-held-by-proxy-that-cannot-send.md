# A proxy whose requests are lost holds its clients' renewals (open)

**Found by** a developer, from a lead that nobody had reproduced.

**How it shows.** A relay between a proxy and its only member passes responses but no requests. Clients that also list a healthy proxy lost 4 of 10 leases of 5 s, and 4 of 10 of 30 s. With both directions stalled they lost none.

**Cause.** The proxy ends a renewal stream only if both its connections are disconnected. The first one still receives heartbeats that name a leader.

**Attempt.** Ending the stream once a renewal is 7 s old kept the leases of 30 s, but not those of 5 s. On a working link with a round trip of 8 s, clientv3 then gave up 4 of 4 leases of 30 s, and none without the change. It was dropped.

**Test.** `TestProxyWhoseRequestsAreLostEndsStreamWithUnansweredRenewal` in `internal/api` is the expected failure.
