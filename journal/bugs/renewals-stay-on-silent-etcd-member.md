# During a migration, renewals stayed on a silent member of etcd

**Found by** an independent model tester (area: second fixes of the API). `b848b8a` has it too.

**How it showed.** Clients renewed their leases through revstore while `follow` ran, and one follower of three etcd members was paused. 17 to 25 of 45 leases of 3, 5 and 10 s expired. Direct clients of etcd were not compared.

**Cause.** `Etcd.ForwardStream` bound a renewal stream to one member of etcd. It had no fallback, and only gRPC's ping ended the stream, after 15 s.

**Fix.** Each renewal is a call of its own. It goes to the member that answered last, and every 100 ms without an answer to one more. The first answer counts. If none arrives, it is repeated after 1 s and 2 s more, because a follower keeps waiting for a paused leader after the election.

**Cost.** The renewals of one client stream waited for each other's round trip, [until they were batched](serial-renewals-expire-leases.md). An etcd that needs over 100 ms receives each renewal on several members.

**Test.** `TestRenewalStreamLeavesEtcdMemberThatDoesNotAnswer` in `test/migration`.

**Rejected.** Ending the stream after 500 ms adds clientv3's own delay before it reconnects, and fails every renewal of a slow etcd. Hedging on gRPC's round-robin connection would delay every third renewal, and a stream of 45 leases by seconds.
