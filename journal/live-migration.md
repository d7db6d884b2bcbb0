# Live migration from etcd, and the export

**Problem.** A trial with a real control plane showed that the import costs a 29 s write outage at 20,000 keys, during which
the controller manager lost its lease and exited. The way back, a script around `etcdctl make-mirror`, copied 300 keys/s
there, and lost revisions and leases.

## How clients move

An API server that restarts lists everything, so it must get its new endpoints before the cutover.

| Option | Result |
|---|---|
| Give it both stores' endpoints. revstore refuses with the error that clientv3 repeats elsewhere, until the cutover | Not built. Afterwards the round robin still reaches etcd. In etcd's source a fenced member answers reads, keeps watches open, and fails writes with a code that clientv3 does not repeat. So every etcd process would have to be killed inside the outage, by a hook that the tool cannot verify, and a restarted static Pod would serve old reads |
| revstore forwards to etcd until the cutover | Chosen. No client has a connection to etcd, so etcd can be stopped at any later time, and a refused write waits in the member instead of failing. It costs a client certificate on each member, and until the cutover one hop and one read barrier per request |

The barrier is needed because a member that has not applied the cutover would otherwise forward reads and lease renewals to
the frozen etcd. Forwarding also solves a second problem: clients move after the snapshot, so their watches start inside
revstore's history. With both endpoints, an idle watch could have resumed from before it.

## The fence

NOSPACE admits deletions and lease expiry. Removing members cannot be undone. CORRUPT is an entry of etcd's log, rejects every
later change, survives a restart, and leaves reads and watches working, which the last copy needs.

The hard case is an abort that races with a cutover, or a paused tool that continues. Each run therefore starts an *epoch* in
revstore's log, revstore applies only that epoch's steps, and the alarm's member id holds the epoch. A run disarms only the
alarms of earlier epochs, which can no longer complete. Abort is then just a run that does nothing else, and the tool needs
no state.

## The copy

A revision must be appended whole and in order, so the load reads a snapshot file, whose records are in revision order. Pages
of Range would have to be sorted, and etcd counts all remaining keys for each page. For that reason the comparison pages through
revstore, and asks etcd for exact ranges.

One procedure serves the first load, an interrupted load, and a follower whose events etcd has compacted: append the snapshot's
versions above the store's revision, and delete the keys that it lacks. Wiping the cluster instead is not possible once API servers
use it.

## The export

It saves a backup and reads that, so a running cluster and a backup share one path, and leases are consistent with keys. Keys are
sorted by revision, because bbolt then only appends. Values are read one at a time.

The export at first only told the operator to stop all writers. Our own test under a control plane did not, and lost the later writes.

| Option | Result |
|---|---|
| Compare the revision at the end | Misses a write between the export and the start of etcd, as from an API server that the kubelet restarts. Expiring Events would fail every export |
| Only fence the cluster | Loses nothing, but a rehearsal would stop a control plane |
| Judge by the time of the last write | Depends on the operator's clock |
| Watch for puts, then fence | Chosen. It costs 12 s, because an idle API server writes every 10 s |

The fence is an alarm, so it needed no new command, `etcdctl alarm list` shows it, and a restore clears it. Only a reserved range
of member ids fences, because a CORRUPT alarm of an earlier release must not stop a cluster at its upgrade.

## Measurements

One run each, on a 32-core virtual machine with a load average of 30 to 100 from other work.

| Step | Data | Result |
|---|---|---|
| `revctl export` of a running member | 2 million objects of 2 KB | 51 s, 7.1 GB file, 733 MiB of anonymous memory |
| `etcdutl snapshot restore`, start of etcd | The same | 21 s, 17 s |
| `migrate follow` to three members | 1.8 million objects of 0.9 KB, 200,000 of 2 KB, 3,000 leases | 85 s, 529 MiB |
| Forwarding, revbench `storm` at 2,000 writes/s with 500 clientv3 streams | The same, one etcd member | Write p50 7.4 ms and p99 51 ms; directly on etcd 4.5 and 27 ms |
| `migrate cutover` under that load | The same | Comparison 22 s, fence to completion 34 ms. Slowest write 152 ms, slowest event 168 ms, no error, 1.65 million events verified |

The migration had smaller values because etcd, its snapshot and three members had to fit 15 GB of disk.

Two earlier runs of the cutover were ended by their time limits, 70 and 85 s, before the comparison had finished. Their servers ran at a
lower priority than the generator, at a load average of up to 100. In the first, write p99 reached 2.5 s, and etcd's own request
durations accounted for it. In the second, etcd was behind before the command started and then completed almost no write. The
comparison adds to the load of an etcd that is near its limit, so it sends etcd one request at a time. The third run gave the servers the
generator's priority and overlapped the two stores' reads; the two changes were not measured separately.

## Two clusters that copy one etcd

Foreign alarms were checked only at the start of an epoch, so two cutovers that overlapped during the comparison both completed.
The alarms are now read again after the fence, which adds one request to the outage. etcd orders the two fences, so at most one
cutover completes.

## The steps of a cutover

While the members hold writes, they acknowledge only what the copy has. The fence is checked again after the last events
and leases are copied. Once revstore serves, it revokes the leases that were overdue in etcd. To end etcd's quorum,
`cutover` removes all members but one, and adds a voter that never starts. Until etcd's leader has stepped down, it renews
etcd's leases in revstore.
