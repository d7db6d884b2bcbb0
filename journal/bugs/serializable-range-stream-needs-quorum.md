# A serializable RangeStream through a proxy needed a quorum

**Found by** a developer, from a lead that nobody had reproduced.

**How it showed.** With two of three members paused, it failed through a proxy. It succeeded on the third member, and a serializable Range succeeded on both.

**Cause.** It was a cost of [ordering serializable reads](serializable-reads-go-backwards.md): a stream cannot be repeated after its first keys, so it was always a default read.

**Fix.** A forwarded stream begins with a count, which selects its revision. It becomes a default read only if that revision is below one that a forwarded read has returned, or below that of the proxy's own store. The revision is recorded before the first keys, so an incomplete stream counts too. If the scan then reaches a member that lacks the revision, it continues as a default read. A member that forwards its calls uses the same code.

**Limits.** After purges have overtaken four counts in a row, the stream runs without one, as a default read. So does a stream that is [forwarded to etcd](migration-serializable-reads-go-backwards.md). Like a serializable Range, a stream can miss an acknowledged write.

**Tests.** `TestSerializableRangeStreamOfProxyNeedsNoQuorum` and `TestSerializableRangeStreamOfProxyDoesNotGoBackWithItsMember` in `internal/api`.

`TestSerializableReadsDoNotGoBackAcrossForwarding` had required a default read of a stream whose server was not behind. That server is now behind.
