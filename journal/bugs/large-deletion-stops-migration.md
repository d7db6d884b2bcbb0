# One large deletion on a quiet etcd stops a migration (open)

**Found by** an independent model tester (operator's tools).

**How it shows.** One request deletes over 32 MiB of key names while `follow` runs, and no write follows. `follow` and each `cutover` then fail with `migration step exceeds 32 MiB`. Nothing is lost, and clients keep working.

**Cause.** A step holds whole revisions. The events exceed it, so a snapshot is loaded, whose deletions are spread over the skipped revisions. There is only one.

**State.** No fix has been built. The error and the manual now say to put a key a few times, which a running control plane does by itself. A fix needs a step that ends inside a revision or deletes ranges, and both change how a log entry is applied. `revctl` could put a key itself, but etcd's watchers would receive it.

**Test.** `TestLargeDeletionInLastRevisionIsCopied` in `test/migration` is the expected failure.
