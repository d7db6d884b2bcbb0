# A page of `ListVersions` exceeded 4 MiB

**Found by** an independent model tester (area: storage).

**How it showed.** With values of 500,000 bytes, the first page had 4,500,368 bytes, which a gRPC client with the default receive limit refuses.

**Cause.** A page ended only after it had reached the limit.

**Fix.** `reserveEntry` ends a page before the version that would not fit, and leaves 64 KiB for the page token. A page always takes its first version.

**Cost.** None. A following key above 64 KiB can still push the token of a full page beyond the limit.

**Test.** `TestPageOfListVersionsFitsDefaultReceiveLimit` in `internal/mvcc`.
