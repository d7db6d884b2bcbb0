# A page of `ListVersions` exceeded 4 MiB

**Found by** an independent model tester (area: storage).

**How it showed.** With values of 500,000 bytes, the first page had 4,500,368 bytes, which a gRPC client with the default receive limit refuses.

**Cause.** A page ended only after it had reached the limit.

**Fix.** `reserveEntry` ends a page before the version that would not fit, and leaves 64 KiB for the page token. A page always takes its first version.

That left the token itself, which held the whole first key of the next page: a key of 500,000 bytes made a page of 4,500,157. The token now holds the shortest prefix of that key above the last scanned one, whose size the page has already counted. Earlier releases accept it.

**Cost.** None.

**Tests.** `TestPageOfListVersionsFitsDefaultReceiveLimit` and `TestPageTokenOfLargeKeyFitsDefaultReceiveLimit` in `internal/mvcc`.
