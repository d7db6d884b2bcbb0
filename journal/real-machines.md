# The promises on real machines

## Problem

The simulation and the local fault runs share one kernel and one page cache, and their authors also wrote the store. They cannot
show what a real power loss does to a real file system. This check was made independently of the code, on five virtual
machines whose power can be cut, with clients on a sixth. [Performance across machines](first-release-across-machines.md) describes
the hardware and has the figures of the runs with 300 clients.

## Recorded histories

Each is `revbench faults --endpoints ... --rate 8000` with storm-mixed as the background load. All passed every check.
Members had 4 cores in runs 5 to 7, and 8 cores otherwise.

| Run | Commit | Objects, streams | Faults | Operations | Revisions |
|---|---|---|---|--:|--:|
| 1 | `dda8e99` | 2 million, 500 | 21 power losses: 11 of one member (at least 7 of them the leader), 4 of two, 6 of all five, one of those during a start. 4 partitions, 2 of them one-way | 129,026 | 4,938,372 |
| 2 | `928dee7` | 2 million, 105 | 4 power losses. A disk at 20 IOPS on a follower and on the leader. A full disk on the leader, with a power loss, and on all five. The leader's clock 2 h ahead and 2 h behind. A reboot of the third member after two were down for 40 s. An old copy of a directory. A replaced machine | 221,808 | 3,877,078 |
| 3 | `32c88f3` | 200,000, 105 with `WatchBatches` | 7 power losses. 3 partitions. All five started on unsynced copies before a power loss. A damaged log. A full disk. Only three of five returning, then attested | 148,381 | 2,675,758 |
| 4 | `497679a` | 200,000, 105 | 6 power losses. 2 partitions. A damaged log. A slow disk. A killed leader | 87,953 | 1,748,700 |
| 5 | `e99421f` | 200,000, 105 | A rolling upgrade from `5eb274d`, then 14 power losses, 7 of them of all voters. 4 partitions, one of them one-way | 192,246 | 5,528,958 |
| 6 | `8caf614` | 200,000, 105 | Run 5, with three more power losses of one member | 192,681 | 5,675,513 |
| 7 | `04f9bb5` | 200,000, 105 | 6 power losses, 3 of them of all five, one of those with an old and an empty directory | 38,192 | 1,894,366 |
| 8 | `8fa0d1e` | 200,000, 105 | A rolling upgrade from `c8980d8`. 6 power losses: a follower, the leader, a majority and three times all five, once with an old and an empty directory. 7 partitions, 3 of them one-way. A paused and a CPU-starved leader. A disk at 20 IOPS on the leader and on a follower. An empty directory. A rollback inside a bare majority | 212,981 | 4,070,511 |
| 9 | `8fa0d1e` | 200,000, 105 | A power loss of two members, and 39 s later of the leader | 22,210 | 654,626 |

The power losses of runs 5 and 6 include:

- all five, with one returning on a copy that is 95 s old and another on an empty directory;
- all voters, directly after a promotion that two partitioned members missed, and again after the removal of the leader;
- all five during their start after the previous one, and an emptied member 4 s into its recovery;
- the leader, when two other members have been down for 30 s.

That is 83 power losses, counting a loss of several members as one.

## What the checker does not cover

Reading `internal/bench/fault` showed these gaps:

- It counted every error as an unknown outcome, although the guarantees say that three errors mean "not applied". **Added** to the
  checker, from run 2 on.
- It does not know when a fault was active, so it cannot see a write that a minority acknowledged and that happened to survive.
- It checks a serializable read against the revision in its own header, so a member that answers before catching up passes.
- It never calls the History service, looks at no commit time, does not time a lease, and never reaches the end of the window.

A throwaway probe ran beside every run but the first for the rest. It wrote and read on every member every 10 ms and logged each gap, granted
5 s leases, restored keys, and at the end compared every member's `ListVersions` with the calls that it had made.

## Promise by promise

The results are those of run 6, unless another is named.

| Promise | Checked by | Result |
|---|---|---|
| P1, durability | The checker; digests of the background load; the probe's 70,246 writes | No acknowledged write was lost or renumbered |
| P2, one sequence and linearizable reads | Porcupine; live and replayed logs of all five members; the probe's 84,280 reads | Held |
| P3, watches | The checker's 2,393 streams, and the background streams | No gap, duplicate or reordering |
| P3, refusal before the window | Only in the first four runs: a purge, then a watch on each member | All five answered with the compacted error, and served the first revision after the boundary |
| P4, identical past reads | The checker; the probe's hash of `ListVersions` | Identical on all five |
| P4, restore | The probe, 3,097 restores | Each had a new revision, its source revision and a watch event |
| P5, no majority | The probe's gaps in partitions | The minority, which had the leader, answered no write and no default read until the partition healed |
| P6, catching up first | The probe's serializable reads, every 5 ms on each member | No member answered below a revision that it had served before, also with an old or empty directory. The first answer was at most 3,599 revisions behind |
| A write is applied at most once, and a refused one never | The checker; the probe's 2,123 refusals | Held |
| Two down for 30 s, a third reboots | The probe | Writes resumed after 6.9 s, unaided; but see run 5 below |
| All voters lose power | The probe | Writes resumed 2 to 4 s after the processes started, also with a membership change |
| Rolling upgrade from `5eb274d` | The checker and the probe | Each member was away for 1.4 to 2.5 s |
| Failover | The probe | 0.44 to 0.50 s after a silent loss of the leader |
| Commit times | The probe | Never decreasing, and within 0.3 s of the call |
| Leases never expire early | The probe, 3,410 leases of 5 s | The earliest expired after 5.009 s. Outages prolonged them, up to 18 s |
| Only three return | Run 3 | They waited, named the missing members, and served within 2 s of `attest --disk-not-restored` |
| A slow or full leader hands over | Logs of run 2 | Within 2 s of the slow disk, and at once on the full one |
| NOSPACE | Run 2 | Puts were refused on all five, reads worked, and the alarm cleared itself |
| Commit times under a wrong clock | The probe in run 2 | Never decreasing, never before the call, at most 108 ms after the response. The window did not move |

Not checked here: failed syncs, torn 4 KiB blocks (this power loss tears none), a rolled-back disk image, duplicated and reordered
packets, and a window that overtakes a watcher. No power loss happened while the window itself was expiring. The membership changes were
acknowledged before the power loss; only the simulation interrupts them earlier.

## The release check

Runs 8 and 9 repeat the check after the changes to election timeouts, leadership transfer, page prefetch and the value cache. They lasted 500 and 80 s, with
`--list-interval 45s`, and each ran once. The probe was written anew, and also compares paged lists among the members, with varying limits and
interleaved keys-only requests. Counts are those of run 8.

| Promise | Result |
|---|---|
| P1 | The checker passed. All 81,169 acknowledged writes of the probe are on every member, at their revisions |
| P2 | Linearizable, with ten identical logs. None of 89,920 default reads was stale |
| P3 | No gap, duplicate or reordering in 1,680 checker streams and 25.6 million background events. After a purge that followed the 30-minute storm, all five refused an earlier watch and served a later one |
| P4 | `ListVersions` is identical on all five. 31 lists of everything were verified, and 780 lists of one resource agreed among the members; their counters showed prefetch hits. 3,737 restores had a new revision, their source and an event |
| P5 | No member without a majority answered a write or a default read, in any partition |
| P6 | None of 259,447 serializable reads was below a revision that the member had served. A rolled-back member and the two that lacked its writes served no write in the 11 s until the others were reachable |
| At most once, and never if refused | Held, with 6,032 refusals of the probe |
| Leases and commit times | The earliest of 3,938 leases of 5 s expired after 5.007 s. Commit times never decreased, and were within 18 ms of the call |
| Rolling upgrade | Each member was away for 0.6 to 1.1 s, and the others had no gap of 0.3 s |
| A majority or all lose power | Writes resumed within 2 s of the last start. An empty member served after 11 to 14 s |
| Failover | [Within the documented bounds](first-release-across-machines.md#failover). With extended timeouts, provoked by a pause of 270 ms, one case exceeds the target of 1 s |
| A leader with a slow disk hands over | After 1 s. The other members had no gap of 0.3 s, nor had any member with a slow follower |
| A lagging leader hands over | It shared one core with two busy loops. It stopped serving after 4.1 s, and 41 ms later another member led. Until then the others' writes took up to 0.9 s |
| Two down for 30 s, the leader reboots (run 9) | One election, and writes resumed 1.3 s after its start. Run 5's instability did not recur, but these members had twice the cores |

After a power loss of all five, members still logged the hint to attest with `unreachable: none`, in one case 0.2 s before they had a leader.
Clocks, full and damaged disks and membership changes were not checked again.

## The check of `f423841`

One run of 510 s, with run 8's load and 4-core members, covered the later changes to snapshot transfer, tombstones, overload handling and replication. Its faults were:

- a rolling upgrade from `8fa0d1e`;
- 9 power losses: a follower, two members, the leader, and twice all five, once with an old and an empty directory. Two hit a snapshot's receiver, at 101 and 335 MB, and it was also killed at 231 MB;
- 6 partitions, 2 of them one-way, and a rollback inside a bare majority;
- a pause of the leader, and one of all five for 17 s.

A new probe wrote, deleted and restored ranges among 40,000 keys, and compared every read with a model of its own. It reported one event that was removed from its record as a test. Every check passed at the first attempt.

| Promise | Result |
|---|---|
| P1 | The checker passed, with 97,121 operations. None of the probe's 65,621 acknowledged writes was lost, and no refused one was applied |
| P2 | Linearizable, with ten identical logs of 3,976,628 revisions. None of 36,629 default reads was stale |
| P3 | No gap, duplicate or reordering in 1,704 checker streams and 25.6 million background events. After a purge, all five refused an earlier watch and served a later one |
| P4 | 36,690 past reads over 212,879 deletions and 189,354 re-creations were correct. So were 10,000 more after each of the run, a further power loss of all five, and the purge. 3,194 restores had a new revision and their events |
| P5 | No member without a majority answered a write or a default read |
| P6 | None of 62,082 serializable reads was below a revision that the member had served. The rolled-back member and the two that lacked its writes acknowledged none. The interrupted receiver installed its snapshot 6 s after its last start |
| Rolling upgrade | Each member was away for 1.1 to 2.5 s. `HashKV` at five revisions is equal on all members; three of them were also computed by the old version |
| Overload with retries | The pause left 100,000 operations in flight. The members acknowledged the probe's writes 3 to 9 s after it, and the full rate within 17 s |

On three other machines with 3 cores each, a follower was killed, missed about 90,000 writes and caught up from the leader's log, never from a snapshot.
The leaders alternated, and the hashes were equal at the end. Seconds from the follower's start until `/readyz` passed:

| Round trip, ms | Writes/s meanwhile | Leader `8fa0d1e` | Leader `f423841` |
|--:|--:|---|---|
| 2 | 0 | 2.4, 2.1 | 2.1, 2.3 |
| 2 | 8,000 | 2.8, 2.3 | 2.6, 2.3 |
| 50 | 0 | 2.1, 3.2 | 2.3, 2.8 |
| 50 | 8,000 | 2.9, 3.1 | 3.5, 3.1, 2.9 |

These few samples show no difference; the two leaders were different machines. Seven earlier ones at 50 ms took 1.2 to 3.7 s, and are left out because the generator overran its schedule and the backlogs varied.

Streams on everything fell over 850,000 revisions behind before they caught up and verified, probably because of the client's link, as in run 1; their sockets were not inspected.
The hint to attest with `unreachable: none` appeared once more. Clocks, leases' timing, slow, full and damaged disks, and membership changes were not checked again.

The run of 510 s was repeated at `2e84201`, after a last change to the overload breaker, with the same faults. P1 to P6 held at the first attempt, with 161,136 operations
of the checker, 103,515 acknowledged writes of the probe and ten identical logs of 4,005,942 revisions.

## What failed

**A copied directory was never made durable.** After run 2, a power loss left one member with dozens of segment files cut to 4 MiB.
The first one named was being packed by a purge, so expiry was the first suspect. The files' birth times showed otherwise: they came
from the `cp -a` of the rollback fault, 11 minutes earlier. The snapshot transfer had reused them as hard links, and nothing had ever
synced them. The member had voted on top of the page cache. It detected the damage and repaired itself, but had all members been moved
with `cp`, one power loss would have damaged all of them. Startup now syncs the whole data directory. Syncing in each
component's `Open` was the alternative; it needs three changes and misses the parent directories. In run 3 all five were started on
fresh copies and lost power 10 s later, without damage. The test machines keep dirty pages far longer than Linux's default of 30 s.

**One full disk failed a fifth of all writes.** The member answered `database space exceeded`, which clientv3 does not retry, while the
cluster had space. It now returns the error that clientv3 retries elsewhere. In run 3 the load had no errors during a full disk.

**A follower's slow disk delayed its own clients** by up to 1.9 s in one run and 0.4 s in its repeat. The leader's in-flight limits
decide how long such a follower stays current, and were raised. Run 4 had no gap above 0.4 s in the same fault.

**revbench ended a run at the first `database space exceeded`.** It now counts the refusal and verifies that it had no effect. Run 2
is the repeat of that run, with the same faults and timing.

**Streams that seemed never to catch up were limited by the client's link.** In run 1, 500 streams and five complete logs needed
more than the 330 MB/s that one machine can receive, so some fell 3.6 million revisions behind. The server's send queue was full and 13%
of the bytes were retransmitted. All caught up and verified after the load ended. Later runs used 105 streams for that reason. The slow
cold start of an earlier attempt, 25 s, did not recur: the median of 49 starts was 4.0 s.

**A bulk load starved the slowest member.** While 300 clients loaded 10 million objects as fast as they could, one follower fell more
than 7 s behind, and all of its 60 clients timed out until they gave up. No answer was wrong. Nothing slows the majority down for a
follower, by design; a member that lags that far could instead refuse writes with the error that clientv3 retries elsewhere. It now does so from a lag of 3 s.

**Three overloaded members had no stable leader for 18 s.** In run 5, two members were down and the leader rebooted. A new leader was
elected within 2 s of its start, and stepped down. One of the three did not even send its transport keepalives for over a second at a time, while
the generator retried 72,000 requests and paged through lists. The cluster settled after a fourth member had returned. No profile was running, so whether that
member's CPU or its link was saturated is unknown. A repeat without lists resumed after 3.5 s, run 6 after 6.9 s and run 7 after 3.9 s.
It was later [reproduced on one host](leader-under-overload.md#no-stable-leader-on-three-overloaded-members).

**A leader that applies too slowly keeps leading.** During a bulk load of 10 million objects, the leader was the member that fell behind. It
refused requests for over 2 minutes while it went on committing for the others, and two load generators whose connections all went to it
gave up. No answer was wrong. It [now transfers leadership](leader-under-overload.md#a-leader-that-lags), as it does with a slow disk.

**Smaller observations.** During that reboot, waiting members logged the `attest --members-lost` command although the members that they needed were connected.
In run 6 they logged it only while the rebooting member was unreachable. In run 3 the damaged member stayed down for 100 s without
logging anything, probably because its start script still saw the killed process; in run 4 it returned in 9 s.

## The soak

85 minutes of storm-mixed without lists on 2 million objects, commit `e99421f`, at 2,000 writes/s and in minutes 3, 6 and 79 at 8,000.
The storms are placed so that the window holds none from minute 67 to 79, which shows the size of a plain hour. There was no error and no
election. One member was down from minute 55 to minute 75, and is left out of the memory column. Expiry starts at minute 58.

| Minutes | Writes in the window at the end, millions | Storage at the end, MB | Highest anonymous memory, MiB | Delivery p99 at 2,000/s, median minute, ms | Worst minute, ms |
|---|--:|--:|--:|--:|--:|
| 0–10 | 1.95 | 1,886 | 702 | 18 | 19 |
| 10–20 | 3.15 | 2,237 | 709 | 17 | 19 |
| 20–30 | 4.36 | 2,592 | 715 | 17 | 22 |
| 30–40 | 5.56 | 2,946 | 725 | 16 | 17 |
| 40–50 | 6.76 | 3,298 | 742 | 18 | 22 |
| 50–60 | 7.93 | 3,660 | 764 | 18 | 22 |
| 60–65 | 7.57 | 3,736 | 791 | 17 | 20 |
| 65–70 | 7.21 | 3,618 | 802 | 18 | 20 |
| 70–75 | 7.21 | 3,626 | 802 | 24 | 26 |
| 75–79 | 7.21 | 3,639 | 843 | 19 | 32 |
| 79–85 | 7.57 | 3,732 | 806 | 20 | 22 |

The log adds a constant 268 MB. Memory is flat from minute 66, apart from the 843 MiB of the member that served the snapshot, and one member's
sampled live heap was 412, 377 and 394 MB at minutes 65, 75 and 84. Storage is not quite flat: it gained 26 MB from minute 72 to 79 with a constant
number of writes in the window. Expiry waits until enough of a file is dead, which may explain that, but the run is too short to show the
level at which it stops. The margin to 4 GB is about 30 MB at the peaks.

The first soak, at `b49b808`, had a storm every 13th minute and ended with 4.9 GiB of disk and 953 MiB of memory that was still rising.

## Measurements at `8fa0d1e`

[Performance across machines](first-release-across-machines.md) has the figures. The runs below overlapped in time, on separate virtual machines.

### The storm on 100 machines

Three shares per machine kept the cost down, and no machine was lost, so this is the first 30-minute run that `revbench merge` verified. Its p99 is
three times that of the run on 300 machines. Commit, hosts and shares per core all differ, so the runs cannot say which matters. The median second of a minute had a
p99 of 23 to 102 ms. The worst minute was the one in which four members lost 0.4 to 0.7 cores each to steal time.

After the leader was killed, one stream on everything lost about 1,800 revisions a second until it was 143,000 behind, and caught up within 10 s of the end
of the load. Its socket was not inspected. The share files [place the backlog in the network](latency-across-machines.md#one-stream-after-a-failover): another process on that client machine had 100 ms of added latency at the same time.

### The comparison

On five machines at 8,000 writes/s, revstore's delivery p99 was mostly worse than the baseline's, which looked like a regression. In one such step, `ss`
showed 1.5 MB queued in the kernel for the lagging stream, a round trip of 69 ms and 20 MB/s through the tunnel; that member's steal time was 1.4 cores.
Two more alternating rounds had only that step:

| Server | Delivery p50, ms | p99, ms | Write p99, ms | That member's steal time, cores |
|---|---|---|---|---|
| `c8980d8` | 18, 25 | 53, 1,671 | 51, 59 | 0.03, 0.75 |
| `8fa0d1e` | 16, 22 | 54, 1,540 | 49, 59 | 0.03, 0.86 |
| baseline | 25, 29 | 418, 76 | 62, 68 | 0.50, 0.48 |

So there is no regression since `c8980d8`. The guess that revstore sends many more packets than the baseline was wrong: the clients of those streams received
1,500 to 2,100 segments a second from all three. The baseline was not measured at the same steal time.
Behind equal emulated links, [revstore is no slower](latency-across-machines.md#the-storm-against-the-baseline) than the baseline in the storm, or than etcd in the broadcast.

These attempts are not in the tables:

- The first revstore run on five machines had a storm p99 of 22, 23, 4,850 and 14,156 ms at the four rates. The script then started the broadcast before two shares had finished, and the rounds were restarted.
- The first run on one machine had 28, 84, 18,874 and 18,350 ms, with 41,059 errors at 16,000 writes/s. That rate was dropped.
- Its broadcast went up to 300 writes/s. The tunnel dropped packets, and BBR's estimate for two connections fell below 150 kbit/s, with 3 MB unsent in each socket. They had not drained after a minute, so the rates were lowered.
- etcd on one machine did not finish the storm at 2,000, 4,000 and 8,000 writes/s within 110 s, twice. A third such run was cancelled.

### An overload that did not end

One member and the generator ran storm-mixed at 8,000 writes/s on 2 million objects, without lists, on a 4-core machine at 85% CPU. The write p99 was 50 to 250 ms,
and short periods of `too many requests` began in minute 30. From second 2,510 on, no write completed within the 5 s that a progress line covers, and the generator reached
its limit of 100,000 operations in flight while using 0.3 to 1.3 cores. After 2 minutes it ended the run, because one write was still being refused.
It had reported no wrong answer, but the final checks did not run.

**This is open.** There is no profile, and revbench removed the member's log and wrote no timeline. The member should shed [an overload](overload.md) and go on
answering promptly; whether it or the generator's retries sustained this one is unknown. A repeat needs `--keep-data` and `--server-flag=--enable-pprof`.

## The check of `6103c6b`, with proxies

Eleven 8-core machines ran five members, three proxies (two of them in a chain) and the clients. Two `revbench faults` processes wrote 4,000 times a second each, on
100,000 objects and 105 streams: one directly, the other through the three proxies and one member. A new probe used all eight servers and two Go caches. It also ran
against a second, lightly loaded set of members and proxies on the same machines, with a retention of 60 s. In a rehearsal, it reported an event that was removed from its record.

Run A lasted 510 s, with these faults:

- a rolling upgrade from `a0e6e88`, during which that release's revbench supplied half of the load;
- 14 power losses: a follower, the leader, two members, each member silently, two proxies, one return with an empty and one with an old directory, and twice all five, once with both;
- 4 partitions, 3 of them one-way, and pauses of the leader, of proxies and of all five members;
- clocks 2 h ahead and 2 h behind on the leader, a follower and two proxies;
- a full disk on the leader and a proxy, then on three members;
- the leader removed, added again and promoted.

The probe then crashed on an idle connection before its final checks. Those were made against each member's stored history instead, which lacks the times of lease grants
and what the probe's watchers had received. Run B, of 170 s, repeated most kinds of fault for these two. Its load through the proxies [failed](#a-create-that-was-applied-late).

| Promise | Result, in run A unless stated |
|---|---|
| P1 | Both checkers passed, with 479,728 operations. The probe's 150,245 acknowledged writes are on every member at their revisions |
| P2 | Linearizable, also across proxies and a member. Ten identical logs of 4,424,475 revisions, and equal hashes. None of 145,565 default reads was stale |
| P3 | No gap, duplicate or reordering in 2,940 checker streams and 24.8 million background events. In run B, all eight servers refused a watch from before the 60 s window |
| P4 | 53,878 range reads equal the log. 884 restores of 100 keys have consecutive revisions, and no current read showed part of one, on a member or a proxy. In run B, every watcher saw all of 530 restores |
| P5 | No member or proxy without a majority answered a write or a default read |
| P6 | Empty and old members were ready after 4.7 to 8.3 s, and answered no serializable read below an earlier one |
| At most once, and never if refused | Held, with 6,564 refusals of the probe |
| Rolling upgrade | Each member was away for under 1 s, the old revbench verified, and the cluster version rose by itself |
| A proxy's member silently loses power | Streams continued after 1.01 to 1.04 s in seven cases, also through the chain. The Go cache took up to 1.06 s |
| A proxy returns to its preferred member | 12 returns under the full load, without a failed write of the probe or a gap of 0.6 s |
| Go cache | In run B, its events equal the watchers', it never listed again, and none of 16,470 barriers was stale |
| Commit times | Never decreasing, and within 5 ms of the call, also during the clock jumps |
| Retention | No revision expired early, with clock jumps and with power losses during expiry |
| Leases | In run B, the earliest of 3,135 leases of 5 s expired 5.009 s after its grant or renewal, and the latest after 11.6 s |
| Full disks | The leader handed over in 30 ms, and the proxy served without its copy. With three full members puts were refused, until 0.5 s after space returned |
| Backup | Three backups, saved during a power loss of two members, a partition and a full disk (that one through a proxy), restored with every earlier write of the probe. A fourth lost its member, failed and left no file |

Eight local runs of `revbench faults --server` at `4bc6487`, five of them with proxies, passed with 175 faults. A watcher whose proxy was paused for longer than the window got the compacted error there.

Not covered: TLS across machines, slow and damaged disks, failed syncs, a purge, rescue backups, attestation, a proxy whose cluster is replaced, migration, and 2 million objects.
The proxies' live logs were compared with a member's, but the checker was built without their final replay of the whole store, for the reason [below](#slow-recoveries).

### A create that was applied late

Run B's load through the proxies ended with `stream 0 received 11767 events, expected 11766`. Its recorded history and the direct checker passed. The stored history has at least 15 keys,
one in that stream's resource, that were created, deleted and created again with the same value:

| Second | Event |
|--:|---|
| 51.4 | The leader stops hearing its peers. It holds the creates that a proxy sends |
| 52.8 | The proxy moves to another member. It closes the old connection 2 s later, so those creates fail with an unknown outcome |
| 55.3 | revbench repeats them, guarded by `mod_revision = 0`, and they succeed. The old leader has no peer connection |
| 57.1 | revbench deletes the keys |
| 57.6 | The partition has healed, and the old leader proposes the first attempts again. Their comparisons hold once more |

Each request was applied once, and the guarantees allow a write with an unknown outcome to be applied later. But they advised that any comparison makes a repetition safe,
which is false for "the key is absent". They now say so. revbench made the same wrong assumption, so the background streams of that load are unverified.

| Fix for revbench | Verdict |
|---|---|
| Never delete a key whose create had an unknown outcome | Changes the workload, and the trace must delete |
| Streams tolerate a repeated create | Needs memory per key, and would accept a request that is applied twice |
| **The writer counts each create's unknown attempts, and reads its key if it is absent at the end** | A late version is accepted once per attempt, with its exact content, and every stream must then have its event |

A late attempt of a preload batch of the trace, or one that lands between two Txns of end keys, would still be reported as wrong.

A member now also drops a write whose caller has left, unless it may already be in the log. That would have prevented this case, though not every one.

### Slow recoveries

History that a proxy lacks comes from the cluster one page at a time, with each value compressed and inflated in turn. On a busy host at `4bc6487`, one run gave 126,000 events/s
from a member, 12,000 through a proxy and 4,600 through two. After run A's second power loss of all five, four streams of the load through proxies stayed up to 198,000 revisions
behind for 95 s, while the direct ones were current within 15 s. That case was not profiled.

In run B, a member that had been cut off for 6 s forwarded calls until 22 s after the partition had healed; [forwarding.md](forwarding.md) looks for the cause. When it returned to its own data, its serializable reads went back by 4,220
revisions, as another's did by 75 in run A. The guarantees allow that, but before members forwarded, no check had seen one endpoint's serializable reads go back.

## The release check of `d1817c9`

The machines, loads and probe were as in the check of `6103c6b`, now with mutual TLS on every connection and with the proxies' final replay. Each run was made once.
**No check found a wrong answer or a lost write. One cutover failed, reads on a lagging proxy timed out, and some recoveries were slow**; [these are open](#open-defects-of-d1817c9).

The main run lasted 470 s, with these faults:

- a rolling upgrade from `a0e6e88`, during which that release's revbench supplied half of the load;
- 8 power losses: a follower, the leader, a proxy, two members during a purge, the leader silently, two members that returned damaged, and twice all five;
- 4 partitions of the leader, 2 of them one-way, and pauses of the leader, of two proxies and of all five members;
- clocks 2 h ahead and 2 h behind on the leader, a follower and two proxies, and replaced certificates;
- a disk at 20 IOPS on the leader, and a full disk on the leader and a proxy;
- an overwritten log, truncated storage, and overwritten storage under the running leader and a proxy;
- three returns with an empty directory, one with a copy that was 5 minutes old, and the leader removed, added again and promoted.

| Promise | Result, on the cluster with 1 h of history unless stated |
|---|---|
| P1 | Both checkers passed, with 267,919 operations. None of the probe's 92,143 acknowledged writes was lost, nor of 114,713 on the second cluster |
| P2 | Linearizable. Ten identical logs of 3,571,534 revisions, eight of 3,161,100 through the proxies and a member, and equal hashes. None of 87,465 default reads or 16,123 barriers of the Go cache was stale |
| P3 | No gap, duplicate or reordering in 2,514 checker streams and 20.5 million background events. All eight servers of the second cluster refused a watch from before its window |
| P4 | 30,322 range reads equal the log, and 39,768 past reads of the probe were correct. Every watcher saw all of 671 restores, and none of 75,200 reads showed part of one |
| P5 | No member without a majority answered a write or a default read that began over 1.5 s into a partition. Earlier calls were not counted |
| P6 | Empty, old and damaged members were ready after 8 to 35 s. One serializable regression, of 6,123 revisions, was on a member: an intact one that ended forwarding. A proxy's went back by up to 53,728 when it returned to a member whose partition had just healed |
| At most once, and never if refused | Held, with 1,470 refusals of the probe |
| Rolling upgrade | Each member was ready 0.8 s after its start, and its clients' longest gap was 1.2 s. The old revbench verified, and the cluster version rose by itself |
| Commit times | Never decreasing, and within 9 ms of the call, also during the clock jumps |
| Leases and retention | The earliest of 4,016 leases of 5 s expired after 5.010 s. No revision of the second cluster expired early |
| Only three of five return | They waited, named the other two, and served within 4 s of the attestation |
| All five return, one old and one empty | Writes resumed within 3 s of the start |
| A slow or full leader hands over | After 0.8 s, and after 24 ms |
| Purge, on the second cluster | It waited for the two members that were down. A marked value was in the files of all five before, and of none afterwards |
| Backup | The first lost its member to the next planned power loss, failed and left no file; the plan had allowed it too little time. Repeated through the chain after the load, it restored with all 92,143 writes |

A second run, of 136 s, migrated from three etcd members at 1,000 writes/s on 40,000 objects. Its faults were a killed `follow`, power losses of an etcd member and of three single members,
an emptied member, a partition during the cutover, and a power loss of all five after it. The checker passed with 26,351 operations, and none of the probe's 9,884 writes was lost.
The first cutover failed, and the script started a second. That one held writes for 137 ms, and etcd refused a write afterwards. An exported backup had exactly the 46,142 keys of its revision,
and a rescue backup from two survivors had all 1,243 writes of a later probe.

These ran on one host:

| Check | Result |
|---|---|
| The documented commands, extracted from the pages, with smaller loads | All 298 assertions held. `go test ./...`, `.ci/run` and one capacity search were skipped |
| Mixed builds: snapshots in both directions, two members back on `a0e6e88`, then an upgrade | Passed, with 64,967 operations |
| The committed data directory and backup of `a0e6e88` | Both open whole |
| [Continuous restores through paused proxies](local-promise-check.md#defects) | None of 20,985 reads showed part of one, but 40 timed out and were retried. In 2 of 10 repeats on fewer cores, the Go cache behind the chain was within a restore for 10 reads. By reading, only its documented limit of 20,000 withheld events allows that |

Not covered: latency and memory figures, 2 million objects, failed syncs, NOSPACE on a majority, the memory limit of the index, a compaction of etcd during a migration, KMS, systemd, Docker and kubeadm.

### Open defects of `d1817c9`

| Defect | Evidence | Cause |
|---|---|---|
| An earlier `follow` ended a cutover, with `another "revctl migrate" has taken over`. The manual promises the opposite order | Both were retrying, because one member was cut off and another lost power. The audit log has three requests for epoch 5, and 0.6 s later `follow` started epoch 6 | By reading: an epoch has no owner, and `startEpoch` records its number before the step succeeds. The command that lost takes the winner's epoch for its own |
| Default reads that wait on a proxy when it begins to lag fail after 7 s, although it is only 2 to 3 s behind. clientv3's retry succeeds. The Go cache's barrier took up to 15 s | The run of continuous restores, and 9 of 10 repeats on 1 to 6 cores; not a repeat on 12 | `buildResponse` completes a barrier only at a poll that is fully current. Reaching the revision at its confirmation would suffice |
| Streams through proxies fell behind at nearly the full write rate: for 50 s, to 429,000 revisions, and for 35 s, to 252,000 | The first began at a proxy's power loss, and the second after that of all five. Further faults overlapped both. Direct streams were at most 114,000 behind | Not profiled. In the second case one proxy was replaying from the cluster, because a disk that was full for 8 s leaves it without a copy for 10 minutes |
| During that second case, the Go cache on the proxies had no update for 13 s, and then for 12 s | The probe's watchers on the proxies were at most 1.8 s behind | Inferred: every response of a lagging proxy is intermediate, so the cache withholds them all |
| The member with the old copy was ready after 35 s, and the empty one that started with it after 14 s | It lost 3 s by asking the empty member first, and forwarded calls meanwhile | Not profiled. Later, its source sent a client only 37 MB/s with a full send queue, so the link may be the limit |
