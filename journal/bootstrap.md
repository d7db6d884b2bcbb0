# Bootstrap and identity

## Problem

etcd derives the cluster id from the token and the peer URLs. A member that is wiped and restarted with its original command line therefore derives the same ids again, and looks like a founder that has never voted. We need the opposite: "has never voted" must be provable, and a wiped member must find its way back with that same command line.

## Options

| Option | Verdict |
|---|---|
| Ids derived from the flags, as in etcd | An empty directory cannot be told from a new cluster. Two clusters created in turn at the same addresses also accept each other's old directories. |
| The first listed member picks a random id | If it is wiped after telling one peer, it picks another for the rest. |
| Hash of one durable nonce per member, final as soon as all are seen | Splits: A finalizes (a, b, c); C is wiped; B, which polled A just before, finalizes (a, b, c'). |
| Found with a majority of the listed members | Starts with a member missing, but three wiped members of five would found an empty cluster beside the two that hold the data. |
| Nonces, then a tentative id that all must report (chosen) | Needs every member once, at founding. |

These were decided by counterexample, not by measurement. The tentative id needs no disk write: a member computes tentative ids in sequence, and cannot see a peer's old nonce after its new one, so it never finalizes an id that it has moved past. That leaves two synced writes per member. `TestCrashesAndWipesDuringFoundingYieldOneCluster` interrupts and wipes members at random points.

Five processes on one loaded host had their identity and an open data directory 80 to 90 ms after starting, and served after about 230 ms (log timestamps of two runs).

## Cases that changed the first design

- **A nonce is not proof of being new.** A copy of the directory taken while the member waited for its peers holds a founding nonce forever. So a member is a founder only if its peers also show that it has never published client URLs, and the flag is cleared on disk before the replica first runs.
- **A damaged identity is not quite an empty directory.** The first rule was to treat both alike. A sole member would then found a new cluster on top of the old one's log, or erase the only copy. Now such a member gets no nonce, and its state is removed only after a peer has confirmed the cluster.
- **A restored directory has state and no cluster.** It differs from a damaged one by having a nonce, which is written after the state, together with a digest. Founders compare digests, so a member restored from another backup, or not at all, cannot found with them.

## The wiped member that lists only itself

kubeadm's first member has no peer to ask, so it founds a second cluster. Its old peers keep dialing it, and that is the only evidence.

| Option | Verdict |
|---|---|
| Stop at any contact from a foreign cluster | Any stray process with a stale address could stop a healthy cluster. |
| Only wait for old peers before founding | Proves nothing if the peers are down. |
| Always rejoin the caller | Discards acknowledged writes. A member deliberately restored as a cluster of one would be taken over when two of its old peers came back. |
| Call back, and compare name and peer URL (chosen) | A cluster of one yields to one such claim. A larger one needs claims from half of its own `--initial-cluster`. |

If the second cluster has had no write, the member rejoins by itself. Otherwise it stops, and records whom to ask at the next start; without that record, kubelet's restarts would serve the wrong data for a moment each time.

That still left a window: a sole founder served about 160 ms after its start, and peers redial at intervals of up to a second. One list from an empty store tells an API server that every object is gone. So a new cluster of one also refuses clients for 1.5 s, except with plaintext on loopback, where tests start hundreds of them. The remaining exposure is a wiped first member whose peers are all unreachable.

## One port for gRPC and HTTP

kubeadm fetches `/version` from the client URL. grpc-go's `ServeHTTP` would serve both, but bypasses its own transport. Sniffing the first HTTP/2 header block means answering with SETTINGS before knowing the server, and hiding the extra acknowledgement from it. We route on what the handshake already says: gRPC clients offer only `h2`, and HTTP clients also offer `http/1.1`. Those go to `net/http`, which passes any gRPC request to `ServeHTTP`, so an unusual client is slower but works. Without that offer, the first three bytes decide. The one client that fails is plain HTTP with HTTP/2 prior knowledge, or with `h2` as its only offer.
