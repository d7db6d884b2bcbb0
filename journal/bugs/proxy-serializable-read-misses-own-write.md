# After a failover, a proxy's serializable read was older than its own write or default read

**Found by** an independent model tester (area: clients and connectors).

**How it showed.** A proxy moved to a follower that was 200 ms behind. A serializable read at the revision of its last put failed with `required revision is a future revision`, and one after a default read from the copy returned the previous value. Each happened in 5 of 5 rounds, and now in none.

**Cause.** The lowest revision that a serializable read may have was raised only by forwarded reads.

**Fix.** Batched writes, reads from the copy, and forwarded puts, deletions, transactions, lease revocations and restores raise it too, before their response is sent. A member that forwards writes had the same omission. Each proxy of a chain compares revisions by itself, so the upstream server may be of any release. A replaced cluster gets a new API server, which starts at zero.

**Cost.** A serializable read needs a quorum while the member is behind such a call.

**Limits.** An error has no revision, even if its write was applied. The revisions of calls that read no current keys, such as `ListVersions` and `LeaseTimeToLive`, are not recorded.

**Test.** `TestSerializableReadOfProxyIsNotOlderThanItsWritesAndDefaultReads` in `internal/api`.
