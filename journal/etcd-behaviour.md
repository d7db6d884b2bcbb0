# Behaving as etcd does at the edges

A trial with a real control plane failed on small things: command lines, monitoring, JSON clients. The list of flags came from the source of etcd 3.5.37, 3.6.18 and 3.7.4, and is now a test. None of these decisions was timed; the costs below are counts.

## Hiding compacted revisions

Kubernetes' conformance test waits for a continue token to expire, which takes an hour here.

| Option | Result |
|---|---|
| `--history-retention=0` | Passes, and loses rewinding. |
| A local flag on each server | Members and proxies with different flags answer one request differently. A range inside a writing Txn is checked during apply, so states would diverge. |
| **A field of the replicated policy** | Chosen. It follows the majority, as the retention does. A proxy gets the boundary in the state of its subscription, so its barrier covers a Compact too. |

revctl and a proxy's loads read old revisions with Range and Txn. New History methods would have duplicated both, with their memory accounting and forwarding. One metadata key exempts a read instead. It is no access control, since the History service is open to the same clients. The setting is off because etcd clients should read the whole window.

## Status

A member with an empty disk reported revision 1 and applied index 0, after 6 and 11 before its restart. A restart from a checkpoint does the same for a moment.

| Option | Result |
|---|---|
| Persist the highest reported values | A sync per call, and lost with the disk. |
| Report another member's revision | Goes backwards when the member starts to serve, slightly behind that one. |
| Refuse until the member serves | Never goes backwards, but the released revctl connects with Status, so it could not attest or rescue a member that waits for a quorum. |
| **Wait until it serves, unless no leader is known** | Chosen. Without a quorum, the operator needs the member's real position, and the answer carries the `no leader` error. |

## Calls that require a leader

New calls already failed after 100 ms. The slow one was sent just after the loss, before the member had noticed it: it waited for the 7 s request timeout on a leader, a follower and a proxy alike. It now ends after two checks without a leader, 250 ms apart, so a usual election fails nothing. It may have been proposed, so its error is etcd's timeout "due to previous leader failure", not `no leader`. Such writes bypass the inline path; all others pay a scan of their metadata keys.

## Audit

The line is written by the interceptor, so handlers, proxies and forwarding members share it. A record in the Raft log would reach every member and survive a crash before the line, but backups and attestations never enter the log. Any client can state that it forwards, so the verified subject and the stated chain are separate fields, and a forwarder appends to the chain.

## JSON gateway

etcd's generated handlers can call a server object directly, but that skips the interceptors and supports no streams. They call our server over an in-memory connection instead. That needs no client certificate, unlike etcd's loopback connection. curl negotiates HTTP/2, so the gRPC server had to learn request bodies. etcd's default of `--cors=*` lets any web page write to a plaintext member on loopback, so ours is none.

## etcd-mixin

- Without a quota, the metric was 0, and size divided by it fired a critical alert. Omitting it would silence the alert on a full disk too, so it is the size that would fill the disk.
- The backend commit histogram has an alert at 250 ms. A checkpoint can take longer without delaying a write, so the histogram has the duration of apply.
- Peer round trips come from `TCP_INFO` at each keepalive tick: no probe, and no change of the wire format.
- The write path gains one atomic addition per call, per received frame and per socket write, and one observation per run of applied entries.

## Still refused

| Flag | Reason |
|---|---|
| `--wal-dir` | The lock, the identity and the replacement of damaged data all assume one directory. |
| `--discovery*` | Founders must agree on all names, and with SRV records each knows only its own. |
| `--force-new-cluster` | It reuses revisions that clients may have seen. A restore jumps past them. |
