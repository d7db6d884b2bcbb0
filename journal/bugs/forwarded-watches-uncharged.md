# Forwarded watch streams were outside the memory budget

**Found by** independent model testers (areas: watch, migration).

**How it showed.** A forwarding member with a budget of 256 MiB reached 1,190 MiB when 8 watchers received the deletion of 150 values of 1 MB. During a migration, 100 watch streams that started 1,000 revisions behind took a member with 512 MiB to between 992 and 1,367 MiB.

**Cause.** The relay used gRPC's client, which receives a message whole, and raises the stream's window to its size. A watch response can have any size.

**Fix.** `upstream.watchRelay` reads the HTTP/2 stream itself, through `net/http`, and passes a response on in parts of 32 KiB under the client's flow control. A stream holds its window: 1 MiB from a member, which was already reserved, and 128 KiB from etcd. The two cases now peak at 94 and 83 MiB.

Rejected: a receive limit, after which a watcher whose only endpoint is this member could never pass that revision; and asking the upstream server for fragments, which would split a revision for clients that did not ask for it. gRPC has no hook between a message's length and its body.

The first version hung at the cutover. `net/http` notices a canceled context only once its read of the request body returns, so the relay has to close that pipe itself. `test/migration` showed it.

**Cost.** One more connection to the upstream server. A watch through etcd receives at most 128 KiB for each round trip. A stream that ends within a response shows as Internal, `unexpected EOF`, after which clientv3 resumes.

**Test.** `TestForwardedWatchPassesLargeResponseOnInParts` in `internal/api`.
