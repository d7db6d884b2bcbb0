# A serializable RangeStream through a proxy needs a quorum (open)

**Found by** a developer, from a lead that nobody had reproduced.

**How it shows.** With two of three members paused, it fails through a proxy. It succeeds on the third member, and a serializable Range succeeds on both.

**Cause.** It is a cost of [ordering serializable reads](serializable-reads-go-backwards.md): a stream cannot be repeated after its first keys, so it is always a default read.

**State.** No fix has been built. The link would have to compare the revision of its initial count with the last one that the proxy has shown, and handle an upstream proxy that changes its member before the scan.

**Test.** `TestSerializableRangeStreamOfProxyNeedsNoQuorum` in `internal/api` is the expected failure.
