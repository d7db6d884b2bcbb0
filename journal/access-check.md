# An independent check of permissions and history reads

A model tester who wrote none of this code ran the real programs. It found that `Delta.Subscribe` skipped events when a permission was
revoked and granted again (179e57a), and that `migrate follow` exited after it had copied `auth enable` (0bc8b7e).

## Tried without a find

- tenant-roles.sh (10 steps) and lock-service.sh (3 steps).
- 55 revocations while a member or proxy was paused, on 3 members and a chain of 2 proxies: 11 kinds of call, 2 kinds of watch, Observe and the Go cache on each path. A cache keeps its last state after a revocation; its barrier fails.
- 40 times `auth enable` under anonymous reads, writes, renewals and watches on those 5 paths (309,000 earlier successes). A lock waiter whose permission is revoked is denied on each path.
- Tokens of 2 s across restarts of members and a proxy, a wiped member and password changes: leases, watches and the archiver continued, and a restore from the archive had the newest user.
- 572 calls through proxies of c534272 (of a member, behind and before a new proxy): 2 renewals and 1 ReadEvents of earlier revisions succeeded directly after `auth enable`; no write, and no later event.
- etcdctl, revctl and curl as a tenant on a member and a proxy after a live migration; the cutover copies a revocation that `follow` missed.
- History against a model: 18 runs, 13.9 million events; 16,640 history listings, 13,086 past lists with counts, 4,527 watch catch-ups and 1,441 revctl calls, across 81 kills, 45 stops, 35 purges, 9 wipes, expiry, a quota and an upgrade from c534272. Plain and incompressible values; binary, slashless and 32 KiB keys. No mismatch. The model detects a planted defect of the key filter. Three reads in the upgrade runs reached their 20 s timeout; the cause was not examined.
- Not tried: a forwarding member beyond the existing test and a wiped member's catch-up; listings of versions that predate the window.

## Changed test expectations

- As strict: the import, migration, differential, state, manifest-version, index and page-count tests, and method_results.txt (spot check).
- Weaker: TestNoMethodServesAnonymousCallerInAnyServerState accepts any Unavailable error, and skips Watch, LeaseKeepAlive, Subscribe and the other deferred methods. test/access covers them on serving, forwarding, migrating and proxy servers, but not on leaderless or stalled ones.
- The saved rapid input in segment/testdata no longer replays its case, so it guards nothing.
