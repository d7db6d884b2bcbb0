# Continuous renewals let a cutover miss a direct client of etcd

**Found by** a developer, from a lead that nobody had reproduced.

**How it showed.** Clients renewed about 900 leases a second through revstore, one client renewed directly on etcd, and etcd's metrics had a round trip of 50 ms. In 2 of 2 runs, `cutover` printed a note and completed, after which that client [can keep a lock](fenced-etcd-confirms-renewals.md) that revstore releases.

**Cause.** A sample of etcd's counters is valid only if no stream starts before the next. A check without a valid sample was treated like a member that is down.

**Fix.** Such a check refuses the cutover, before the fence. The error of another address of that member no longer replaces that result.

**Cost.** Such a cutover is [also refused without a direct client](forwarded-renewals-refuse-cutover.md). With that round trip, one run passed at 18 renewals a second, and one was refused at 192.

**Wrong guess.** A high rate alone did not show it. On loopback, three runs with 1,300 to 4,000 renewals a second each had a valid sample.

**Test.** `TestContinuousStreamsDoNotHideDirectClient` in `internal/migrate`.
