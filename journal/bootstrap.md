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

That still left a window: a sole founder served about 160 ms after its start, and peers redial at intervals of up to a second. One list from an empty store tells an API server that every object is gone. So a new cluster of one also refuses clients for 1.5 s, except with plaintext on loopback, where tests start hundreds of them. That left a wiped first member whose peers are all unreachable, which is what a power loss with one failed disk looks like under kubeadm.

### Evidence outside the data directory

With the peers down, a first `kubeadm init` and a lost disk have the same flags, the same empty directory and the same silence. Only something stored elsewhere can tell them apart. kubeadm's source (`phases/etcd/local.go`, `phases/reset`) shows two host mounts, both writable: the data directory and `pki/etcd`. A reset empties both.

| Option | Verdict |
|---|---|
| A longer delay | Proves nothing, and every `kubeadm init` pays it. |
| A flag that permits founding | kubeadm does not pass it. |
| The age of the certificate | Wrong for certificates made in advance or renewed, and for a wiped cluster of one. |
| An extended attribute on the data directory | Lost with the disk if that is a mount point, and survives `kubeadm reset`. |
| A file beside the data directory | In kubeadm's pod that is the container's temporary layer. Kept as the second choice, for members without certificates. |
| A file beside the peer certificate (chosen) | Has exactly the lifetime of the node's membership. |

- The first rule was "a member that lists only itself". Two founders of a cluster that has grown to five are a minority too, and founded a second cluster in the same way. So the file exists whenever the cluster has a member that the flags omit. A cluster of one, and one with complete flags, writes nothing.
- A periodic write alone leaves a gap after the first addition. The file is therefore also updated before each bootstrap report, which the new member needs in order to join.
- A restart replays the log from a checkpoint that may list one member, which would delete the file. It carries an applied index for that reason.
- The command that ends the wait is `rm`, because a member without an identity has no client API. The waiting member reads the file at each poll.
- Still open: an old copy of the directory from the time of the cluster of one.

### When both places are lost

With silent peers, no input distinguishes that from a first start, so no rule can close it. But the guard also failed in five cases
in which evidence existed. They were found by listing what each step of the guard assumes.

| Case | Before | Now |
|---|---|---|
| Two founders of a cluster that has grown to five | No delay, and they asked only each other, so both clusters served for good | One member's claim suffices if it lists all of them as a minority of its voters, and they started empty. A restored cluster, or a majority that started again on purpose, still ignores it |
| A restart during or after the delay | Served after 0.1 s | The delay applies until the first write |
| A peer connects, and the call back fails, as with a new machine's firewall | Served after 1.5 s | Each such contact starts the delay again |
| A claim arrives while a restarted member replays its log | The store looked empty, so its writes would have been erased (from reading the code) | It counts as empty only after the member has served |
| The systemd unit | Neither directory was writable, so the file never existed | A second state directory |

A client that watches from a far higher revision is evidence too. It was rejected: etcd permits such a watch, so any client could
stop a new cluster.

## The id of a predecessor

A member that was removed and added again at the same peer URL took its old id from a stale list, was told of its removal and exited with code 0 at every start. After a power loss the others needed its report, so the cluster stayed down. Stale lists are common: until its replica is open, a peer reports the list with which it joined.

| Option | Verdict |
|---|---|
| Take the id only from a leader | Deadlock: after a power loss there is no leader until the new voter has reported. |
| Wait for the lists of all peers | One dead peer blocks every join. |
| Adopt again on the notice of removal | The notice needs a majority of the voters. If the successor is one of two, it never comes. |
| Let any removed member take the id listed for its URL | A host name can move to a new machine. The old one would return as a second process with the new id. |
| A tentative id that follows newer lists (chosen) | Running under a removed id is the same as that member returning with an empty disk, which recovery already handles. |

A recovery barrier does not confirm an id: a new leader can commit one before it has applied the removal. The entry by which a starting member publishes its name does, because apply refuses it for an id that is not a member. Any start without state makes the id tentative, which also heals the directories that the fault left behind.

The simulation used to hand each new member its id, which hid a second deadlock. An addition is in the voters' logs, the power fails before they know that it is committed, and they wait for the new voter, which no applied list names. Reports now include logged changes, which is safe only because the id is tentative.

## In the simulation

The agent keeps its blocking loops and runs as a coroutine on an injected clock, network and file system. A state machine would have needed a rewrite of the founding. A seed took 53 ms of one core before and 61 ms after (2,500 and 5,000 seeds on 8 cores of a busy host).

- Random faults first produced a stale id 18 times in 5,000 seeds. With the successor cut off from all but one stale peer, it was 300 times in 25,000.
- With the two faults planted again, seeds 6 and 196 caught them. Founding without the second phase survived 3,000 seeds, so it has a scripted scenario.
- The first 5,000 seeds found one new fault. A founder crashed between writing its founding state and recording its start, a bit flipped, and it refused to start for good, taking the empty state for a damaged backup.

## One port for gRPC and HTTP

kubeadm fetches `/version` from the client URL. grpc-go's `ServeHTTP` would serve both, but bypasses its own transport. Sniffing the first HTTP/2 header block means answering with SETTINGS before knowing the server, and hiding the extra acknowledgement from it. We route on what the handshake already says: gRPC clients offer only `h2`, and HTTP clients also offer `http/1.1`. Those go to `net/http`, which passes any gRPC request to `ServeHTTP`, so an unusual client is slower but works. Without that offer, the first three bytes decide. The one client that fails is plain HTTP with HTTP/2 prior knowledge, or with `h2` as its only offer.
- One failure in the next 65,000 was a bug of the harness. It confused a machine number with a Raft id, requested one removal twice, and then wiped one of two remaining voters.
