# During a migration, renewals stay on a silent member of etcd (open)

**Found by** an independent model tester (area: second fixes of the API). `b848b8a` has it too.

**How it shows.** Clients renew their leases through revstore while `follow` runs, and one follower of three etcd members is paused. 17 to 25 of 45 leases of 3, 5 and 10 s expire. Direct clients of etcd were not compared.

**Cause.** `Etcd.ForwardStream` binds a renewal stream to one member of etcd. It has no fallback, and only gRPC's ping ends the stream, after 15 s.

**State.** No fix has been tried. The stream could end with Unavailable once a renewal has waited 500 ms, and the next one could select its member by the probe that watches use.

**Test.** `TestRenewalStreamLeavesEtcdMemberThatDoesNotAnswer` in `test/migration` is expected to fail.
