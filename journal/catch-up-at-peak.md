# Catching up at the peak

## Problem

`large-cluster` writes 100 MB/s of log. On our separate machines one TCP stream carries about 110 MB/s, and 45 to 80 while all send.
A follower that had fallen behind got its backlog and all new entries over the leader's one connection, so it gained a tenth of a second each second, or lost.
Every return ends with such a catch-up, also one by snapshot. Meanwhile its own clients' writes waited for that backlog, for up to 3 s before it began to forward them.

## Method

Five members in network namespaces on one idle 32-core host, with their data in memory and without TLS. HTB limits each member's link, and each peer
connection through a class for each port. The kernel had no `netem`, so there is no delay or loss, and no disk limit. The load is 20,000 writes/s, or 78 MB/s of log,
because the host also runs the generator. Each figure is one run, and old and new alternated. The three changes were run together, but the cases separate them:
only forwarding affects the writes after a short pause, only the pull the backlog after a long one, and only the transfer the time to the installation.

Two properties of revbench distort such runs. It has one operation in flight for each object, so a paused member soon holds all Node Leases; the generator then stalls,
and its burst afterwards was an overload that replaced the leader. `--request-timeout 1500ms` avoids that. And a write that was sent to the paused or killed member takes
the pause or fails, whatever the server does. The figures below are for the writes that start after the member has resumed.

## Results

"After" includes the forwarding of writes, which was [removed](#forwarding-writes-while-behind-built-and-removed), so the Lease writes and refusals after a pause are not today's.

| Case; link and stream in MB/s | Figure | Before | After |
|---|---|--:|--:|
| A follower pauses for 1 s; 500, 100 | Slowest Lease write in the 2 s after it | 1,264 ms | 122 ms |
| | Until it is current | 3 s | Under 1 s |
| The same at 15,000 writes/s through clientv3 | Slowest Lease write | 646 ms | 47 ms |
| A follower pauses for 9 s; 500, 100 | It receives | 123 MB/s | 327 MB/s |
| | Until it is current | 3.8 s behind after 15 s | 6 s |
| | Refused writes | 18,289 | 1,423 |
| | Slowest Lease write | 2,771 ms | 350 ms |
| The leader is killed, and starts 8 s later; 800, 130 | Slowest Lease write | 137 ms | 157 ms |
| | Until it serves | 6.3 s | 1.8 s |
| The same through clientv3; 500, 100 | Until it serves | 4.8 s | 3.0 s |
| A member returns empty to 2.7 GB; 800, 130 | It receives | 480 MB/s | 700 to 900 MB/s |
| | Until it serves | 8.4 s | 4.2 s |
| | Slowest Lease write meanwhile | 28 ms | 33 ms |

The limit for the log is three streams from the followers, or 300 MB/s at 100 each. After the pause of 9 s the log was complete in 3.5 s, and applying it took the rest, at
2.4 times the write rate.

## The log from several members

| Option | Verdict |
|---|---|
| Stripe the leader's connection | Rejected on paper. The whole backlog still crosses the busiest link, and each message then waits for the slowest stream |
| The leader asks followers to send ranges | Rejected on paper. It sees only cumulative acknowledgements, so it cannot tell which sender is slow |
| The follower pulls ranges over HTTP by itself | Rejected on paper. The leader must be told to stop and to resume, the follower must prove that the entries are the leader's, and the simulation has no HTTP |
| **The leader names the entries, and the follower pulls them** | Chosen |

A *reference* is an append that has the index and term of its last entry in place of the entries. By Raft's log matching, any log with that position has the
same entries, so no source needs a term, a role or trust. The leader keeps its pacing, its resends and its rule for the end of a catch-up. The follower holds
later appends behind the references, so the change back to Raft loses nothing.

Each source has a window that grows while its answers queue for less than 50 ms. A request that takes four times the usual latency is repeated elsewhere, and its source is
skipped for 2 s. In the simulation, a backlog that takes one link 4 s arrives within 1.8 s, and within 2.8 s beside a stalled or a very slow source.

## The snapshot

- **Several sources.** Members have identical files, so up to three other followers send those that their manifests share with the source's. The source finishes whatever
  they leave, so a slow helper needs no timeout. They divide the guaranteed 250 MB/s, which would otherwise fill three links instead of one.
- **Newest files first, with a new checkpoint every 512 MiB.** A store of size S that is written and expired at W took S/(R − W) at a rate of R, because the oldest files were
  fetched just before they expired. It now takes S/R. That is computed and covered by a test, and was not measured.
- **The log is kept only from the checkpoint in transfer.** It used to grow to 4 GiB on every member.
- **A complete transfer is still repeated only once,** now from 1 s. The runs here repeated it while it got shorter, which `TestLogOutlastsSlowSnapshotTransfer` forbids. The last one has
  at most 1 GiB, so by calculation a further repetition saves about a second of log.

We guessed that 128 MiB of retained log was too little, since a restart after a few seconds needs a snapshot. It stays: that snapshot moves only the files that are new,
also while expiry runs, and was faster than the log (1.8 s for 8 s of absence, against 6 s for 9 s).

## Too greedy across machines

On separate machines at 29,000 writes/s, the first version of all this received 400 to 580 MB/s. Its sources sent 500 to 690, where about 350 is free of losses, so writes took 2 to 11 s and
up to 175,000 were refused. Our namespaces had hidden that: HTB queues each connection fairly, and loses nothing. The sources' share of background work did not help. Its floor applied to each
source, and it lifts when no write completes.

The receiver now limits the sum, for pulls and snapshots alike. It starts at 225 MB/s, which is 75 for each of three sources and gains over a second each second, and goes faster only while
no probe queues for 15 ms. The table above precedes this limit.

With it (`04f6b912`, one run), an empty member served after 67 s for 10 GB and its backlog, receiving 230 to 370 MB/s. Nothing was refused, and the p99 was 190 to 320 ms. A member that restarted after
10 s served after 15 s; 7,300 writes were refused in its first seconds, while another member's disk stalled.

## Forwarding writes while behind: built and removed

At `ebf556fe`, a member forwarded writes and point reads from 80 ms after a majority had applied an entry that it lacked. The members' probes carry the applied index for that, so a delay that all
share forwards nothing. After a pause, the calls in the sockets are read before the first tick, so each tick sets the time at which the member counts as behind without another.

The first version had two faults, which are the 350 ms and the refusals above. Calls beyond 512 were proposed locally, where they waited for the backlog and made the member overloaded.
And the pause of busy connections for a delayed apply, 300 ms, also held those of Node Leases. With both fixed, and the rate limit, one run each:

| Case | Figure | `446871f1` | `ebf556fe` |
|---|---|--:|--:|
| Pause of 1 s | Slowest Lease write afterwards | 1,368 ms | 154 ms |
| Pause of 9 s | The same; refused writes | 2,360 ms; 16,860 | 227 ms; none |
| | Until it is current | 3.8 s behind after 15 s | 4 s, at 300 MB/s |
| One connection floods 4 keys with 10 KB values, then 64 with 200 KB; a list follows | Slowest Lease write; refused writes | 3,093 ms; 33,018 | 108 ms; none |
| 8 s of 40,000 writes/s on members with one processor, between steps of 8,000 | Slowest Lease write; refusals end after | 1,307 ms; 4 s | 9,289 ms; 8 s |

Other changes lie between these commits, so the flood's gain has no known cause. The design met the 250 ms for a resumed member, and lost on two counts:

- **A forwarded write is outside its member's proposal queue.** When the receiving member was killed, the clients of a healthy member got an unknown outcome, in three of five runs. The released
  promise is a delay and no error.
- **It feeds a shortage of processors.** In the last row the busiest member fell behind, and stayed behind for longer. Forwarding a write probably costs it more than proposing one.

So only linearizable reads of single keys are forwarded, which can be repeated; their effect in an overload was not measured by itself. Such a read returns a revision that its member has not
applied. Serializable reads already waited for that, and a watch from now on, Status and HashKV now do too.

**What stands in the way of 250 ms** is that a write on a resumed member waits for its backlog. To answer it earlier and keep the promise, the proposal would have to keep its identity,
and a current member would have to return its result.
