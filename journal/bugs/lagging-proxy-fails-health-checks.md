# A proxy that is over 7 s behind fails its health checks

**Found** in the search for the mistake of [the reads that timed out](proxy-backlog-times-out-waiting-reads.md) (area: proxies). It is open.

**How it showed.** `/readyz` and `/health` answer 503 after 7 s, although the proxy forwards writes, reads and renewals.

**Cause.** Both wait for a barrier, which completes only after the backlog.

**Why it is open.** A forwarded read would pass the check, but report a proxy as ready on which [new watches wait](new-watch-waits-for-proxy-backlog.md). That trades one failure for another, so it was not tried. `/livez` and `/readyz?exclude=linearizable_read` need no barrier.

**Test.** `TestLaggingProxyPassesHealthChecks` in `cmd/revstore` is an expected failure.
