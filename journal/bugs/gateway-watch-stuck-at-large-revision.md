# A watch through the gateway could not pass a large revision

**Found by** an independent model tester (area: fixes of memory, leases and listeners).

**How it showed.** With a budget of 256 MiB, a watch with `prev_kv` of a deletion of 25 MB ended its stream at each attempt: `received message larger than max`. gRPC passed the revision.

**Cause.** A regression of [the charge for the gateway's copies](gateway-copies-uncharged.md), which gave the gateway's connection a receive limit. That ends the whole stream, and tells the client nothing that lets it continue.

**First attempt.** The gateway sent its limit as metadata, and the hub ended only the watcher whose revision exceeded it, as compacted. That lost a revision which `b848b8a` delivered. The stream also still failed at each attempt in three cases: etcd ignores the metadata during a migration, so does a member of an earlier release to which the watch is forwarded, and the hub never splits one event, which can have been written under a higher `--max-request-bytes`. Requesting fragments and joining them would not have bounded the memory.

**Fix.** A stream of the gateway reads its HTTP/2 body itself, as the [relay of forwarded watches](forwarded-watches-uncharged.md) does. A response above 16 KiB is converted from protobuf to JSON field by field while it arrives, and a large value passes through a base64 encoder. So there is no limit and no metadata, whichever server sent the response, and a stream holds about 100 KiB.

**Cost.** In a large response, `events` precedes `header`. A stream that fails within one leaves an incomplete line, which is no valid JSON, before the line with the error.

**Wrong guess.** The test with a fake etcd failed under the race detector. The fake queues 20 MiB at once, so the server allowed its reader only 250 ms without progress. The test now disables that timeout.

**Tests.** `TestGatewayWatchDeliversRevisionAboveLargestResponse`, `TestGatewayWatchDeliversSingleEventAboveItsLimit` and `TestGatewayWatchPassesLargeRevisionOfEtcd` in `internal/api`. The last has one event of 20 MiB from a server that knows no limit, and compares the output with that of `protojson`.
