# The header of a renewal can precede an acknowledged write (open)

**Found by** an independent checker of client records, as `stale-lease-renew`.

**How it shows.** A member is over 200 ms behind in applying entries. Its [lookahead](large-deletion-expires-sessions.md) answers a renewal with the last revision
that it has published, although another member has already acknowledged a later one. The TTL is right. etcd also takes that header from the member's own store,
and the guarantees say so.

**Cause.** The log has no revisions. Whether a transaction takes one depends on its comparisons, and so on storage, which the lookahead must not read.

| Option | Why not |
|---|---|
| Wait for apply | That is the earlier bug: one large deletion expires all leases |
| Count each command as a revision | A future revision is wrong in a worse way: a read at it fails, and a watch from it misses events |
| Use the revision of the last commit notice, or the leader's | Any member acknowledges a write as soon as it has applied it, so neither is a bound |
| Ask all members | A member that is cut off may have acknowledged a committed write, and a renewal cannot wait for it |
| Omit the revision | Zero precedes that write too, and makes a watch from the next revision replay the window |
| Prefer the answer of another member | That makes it rarer, not right, and delays the renewals that every member stalls |

None was built. A bound needs every acknowledgement to wait until a majority knows its revision, which adds a round trip to each write.

**Test.** `TestPreviewedRenewalHasRevisionOfEarlierWrite` is the expected failure.
