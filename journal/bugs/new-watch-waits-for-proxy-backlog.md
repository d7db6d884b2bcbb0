# A new watch waits for its proxy's whole backlog

**Found by** an independent model tester (area: clients). It is open.

**How it showed.** On a proxy that was behind by 80 MB on a link of 4 MiB/s, a watch of an unrelated key was created after 19 s. No event is lost.

**Cause.** A proxy has one cursor for all ranges, and a watch request waits until that has reached the upstream server's revision. So does the subscription of a downstream proxy or a Go cache that connects meanwhile.

**Why it is open.** Without the wait, a watch would start before revisions that its client has seen in forwarded writes and reads, and before the upstream server has selected its range. A timeout would only make the client repeat the wait. Taking the start revision from a forwarded call would send the created response sooner, but no event. A fix needs a second cursor, or forwarding of the watch. None was attempted.

**Test.** `TestLaggingProxyCreatesWatchWithoutDelay` in `cmd/revstore` is an expected failure. It also checks the revision at which the watch starts.
