# Renewals got no answer in time on a stalled, isolated or overloaded member

**Found by** independent model testers (areas: reports, stress).

**How it showed.** clientv3 stops renewing a lease whose response has not arrived within the TTL. Sessions of 5 s ended when the leader's disk stalled, and when a follower lost its peers. Under 12,000 writers whose transactions compared 20,000 keys, a third to a half of 3,000 leases of 3 s expired.

**Cause.** A renewal was answered only after the local apply, and its stream moved only after 3 s of lag or 3 s without a leader. In the overload, a range had the fixed cost of 256 operations whatever its size, so each member kept 15 such transactions in the log ahead of the renewals.

**Fix.** A renewal without an answer after 250 ms is also sent to another member, and the first response counts. A member that has no leader ends the stream once a renewal is 500 ms old, so that the client tries another endpoint. The status is not etcd's no-leader error, after which clientv3 closes the renewals that require a leader. The cost of a comparison or a deletion now grows with the keys in its range.

**Cost.** When all members answer slowly, renewals are proposed twice. A client with only the endpoint of a leaderless member reconnects about once a second. A range write counts its keys before its proposal, and fewer large ones overlap.

**Tests.** `TestAnotherMemberRenewsWhatThisOneCannot`, `TestMemberWithoutLeaderEndsStreamWithUnansweredRenewal` and `TestCostOfWriteGrowsWithTheKeysThatItScans` in `internal/api`.
