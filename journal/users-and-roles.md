# Users, roles, locks and elections

## Problem

Any client certificate could read old Secrets and purge history, and provisioning for tenants failed at its first
`etcdctl user add`. Clients outside Go failed on the Lock and Election services. etcd has one path to its store. revstore
has many: unary handlers, inline writes, delta transactions, shared renewal streams, the gateway, forwarding members,
proxies with their copies, and a migration's relay to etcd. A check that misses one is worse than no check.

## Decisions

Only the chosen options were built. The others were reasoned about.

| Question | Choice | Rejected |
|---|---|---|
| Where is a write checked? | Before its proposal, to keep it out of the log, and again at apply | Only in `api`: it races with a revocation |
| Where is a read checked? | Before it, and after it if the state's pointer has changed | etcd's "revision is old" error, which makes unrelated changes fail reads |
| A denial on a server that may be behind | Repeated after a barrier | Accepting it: `grant` followed by `put` on another endpoint would fail |
| Tokens | HMAC with a key of each user, and an idle timeout on each server | Replicated random tokens: a log entry for each `etcdctl` call, and no login without a majority. A fixed expiry: clients that never log in again rely on etcd's sliding one. One key for the cluster: an import must be deterministic, and has no entropy if no user has a password |
| What does a relay send? | The unverified credentials of its client, appended to a list | A verified name: a member that is catching up cannot verify, and would believe that authentication is off |
| Who may name a caller? | A peer, or a user with the role `revstore-proxy` | Root: an API server's certificate is root, and proxies often borrow it |
| Renewals on a shared stream | Caller and denial in extra fields of each message | A stream for each caller, which restores the limit on streams that the shared one removed |
| A revoked watcher | The stream ends with Unavailable | A cancel response: clientv3 then closes the channel without an error |
| Lock and Election | Calls to the server's own services over a connection in memory | Handlers on the store, which need a route of their own for proxies, lagging members and migrations. etcd's package: the product links no part of its server |

The token keys change at `auth enable`, because until then every client can read them from a backup. For the same reason a
proxy receives no user while authentication is off.

## Cost

The target is a loss of at most 5% in the storm. It ran at b829625 on 32 cores: five members with TLS, 200,000 objects, 500
streams and steps of 8 s, in three alternating pairs. The client was a certificate's user without the role root.

| Offered writes/s | Completed, authentication off | On | Change of the median |
|---|---|---|---|
| 32,000 | 31,944, 31,958, 31,920 | 31,892, 31,957, 31,946 | 0.0% |
| 64,000 | 59,394, 63,748, 63,708 | 62,621, 63,704, 63,539 | -0.3% |
| 128,000 | 50,438, 57,435, 57,835 | 50,617, 56,816, 54,841 | -4.5% |

The runs vary by more than that difference. The pair with the least CPU steal, the second, lost 1.1%. In CPU profiles at
8,000 writes/s on another host, identification and checks took 0.35 s of 20.73 s, or 1.7%.

Whether b829625 with authentication off is slower than its parent is not established: that comparison had up to 48% steal.
A storm with tokens was not run, because revbench cannot log in.

`BenchmarkIdentifyAndAuthorize`, three runs on a busy host: 65 to 73 ns for a certificate and 194 to 205 ns for a known
token, without an allocation. The first use of a token takes 1.5 µs. A put with a lease must check all keys of that lease,
so each lease keeps the bounds of its keys, and one comparison usually decides.

## What went wrong

| Found by | Defect |
|---|---|
| The test generated from the method table | During a migration, the keys of a lease were checked against the copy. While that lagged, a tenant could revoke another's lease, and so delete its keys. The member now asks etcd |
| A test with the proxy of c534272 | With a root certificate it kept receiving events for up to 250 ms after `auth enable`, until a periodic check. Each poll now checks |
| The comparison with etcd | Behind a second proxy, an outdated token of a proxy became the client's "permission denied". A proxy that briefly knew no leader skipped the barrier, and denied from an old state. A renewal stream that was refused at its start gave the sender `io.EOF` |
| A real API server as a tenant | revctl read `/registry/` to learn the revision, and all keys to undo a restore |
| Revoking and granting under writes | Subscribe discarded a page whose check failed, and checked again. If the permission had returned, it continued with a gap |
| Rereading | A proxy ignored a state with a lower sequence for ever, although a cluster that has lost entries sends one. A repeated Lock call that failed deleted the lock that its lease already held |

One guess was wrong. etcd denied some ranges whose end precedes their start, and I derived a rule from its interval tree.
With that rule 13 of 40 seeds differed, instead of 5 of 30: the answer also depends on permissions that do not contain the
start. Such a range selects no key, so the simple rule stays and the comparison omits these requests.

## Not done

The simulation has no users. Kamaji and Cilium themselves were not run.

## Patroni

Debian's Patroni 3.0.2 ran two PostgreSQL servers as a user with the prefix `/service/`. It lists the members before it logs in, which
revstore and etcd 3.7.4 refuse with the same response, so it never started. We kept etcd's rule, because the list names every peer. With
`use_proxies: true` it skips that call, and then a bootstrap, a switchover, the kill of a member and a failover worked. In that
mode `patronictl` fails while the first of its hosts is down.

## A member without users

A member with an empty disk cannot know that authentication is on, and at first it accepted an attestation from any client.
With that, a tenant could make an empty member vote, and so lose acknowledged writes.

| Option | Why not |
|---|---|
| Demand a peer certificate there | It also hits clusters without authentication, which the member cannot tell apart, and clusters without TLS have none |
| Forward a permission check to a peer | The caller first needs a token, so the login would need a second route |
| Poll the peers in the background | The first calls race with the first poll, and a borrowed state must be dropped when the cluster loses entries |
| **Fetch the peers' users for each such call** | Chosen. Logins, attestations and rescue backups are rare, and nothing is kept |

An attestation changes nothing until the member reaches others, but it can be given before they return. That stays a limit.
