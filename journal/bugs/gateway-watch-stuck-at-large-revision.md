# A watch through the gateway could not pass a large revision

**Found by** an independent model tester (area: fixes of memory, leases and listeners).

**How it showed.** With a budget of 256 MiB, a watch with `prev_kv` of a deletion of 25 MB ended its stream at each attempt: `received message larger than max`. gRPC passed the revision.

**Cause.** A regression of [the charge for the gateway's copies](gateway-copies-uncharged.md), which gave the gateway's connection a receive limit. That ends the whole stream, and tells the client nothing that lets it continue.

**Fix.** The gateway sends its limit as metadata, which a forwarding member passes on. The hub ends only the watcher whose revision exceeds it, with the compacted error and the next revision, as it does [above 2 GiB](watch-stuck-at-revision-above-2-gib.md). That check covered only revisions from storage, and now also those in memory. The receive limit has a margin for one event with two values of `--max-request-bytes`, which the hub never splits.

Removing the receive limit was rejected: the gateway holds a response three times, so one revision could exhaust the memory.

**Cost.** A watcher without `fragment` misses that revision, and is told so. The original reproduction expects the next event on the same watcher, so it passes only when it resumes at the reported revision.

**Open.** etcd ignores the metadata, so during a migration such a response still ends the stream. `TestGatewayWatchPassesLargeRevisionOfEtcd` is the expected failure. By the code, the same holds while a member forwards to one of an earlier release, and for a single event above the margin, written under a higher `--max-request-bytes`. A fix would request fragments and join them in the gateway. It was not tried: the gateway cannot cancel a watcher once the HTTP client has ended its body.

**Tests.** `TestRevisionAboveTheGatewayLimitEndsOnlyItsWatcher` and `TestGatewayWatchDeliversSingleEventAboveItsLimit` in `internal/api`.
