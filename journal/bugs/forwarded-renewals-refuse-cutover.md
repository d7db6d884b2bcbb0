# Forwarded renewals can pass for a direct client of etcd (open)

**Found by** an independent model tester (migration fixes).

**How it shows.** 100 clients renew 2,000 leases through revstore, and etcd's members are 30 ms apart. Three cutovers in a row are refused for direct renewals. Nothing is lost. With 10 ms, one of three runs had one refusal.

**Cause.** The check reads etcd's counters of started and ended streams, and needs one moment without an open one. On a follower of etcd each forwarded renewal takes a round trip, so they overlap for the whole check.

**State.** No fix has been built. The counters cannot tell a series of short streams from a long one. The members would have to report their open calls or pause them, which needs a new call between them and `revctl`. Accepting the overlap would let a direct client keep its lock.

**Test.** `TestOverlappingShortStreamsAreNoDirectClient` in `internal/migrate` is the expected failure.
