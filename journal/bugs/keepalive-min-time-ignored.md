# `--grpc-keepalive-min-time` had no effect

**Found by** an independent model tester.

**How it showed.** With `--grpc-keepalive-min-time=1s`, pings every 1.5 s closed the connection with `too_many_pings`. etcd keeps it.

**Cause.** The flag was among the ignored ones, and the interval was fixed at etcd's default of 5 s.

**Fix.** The flag sets the interval, on members and proxies.

**Cost.** A value above 5 s, which was ignored, now disconnects clients that ping more often, as in etcd.

**Test.** `TestPingsAtTheConfiguredIntervalKeepTheConnection` in `cmd/revstore`.
