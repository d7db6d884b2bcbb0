# The promises on real machines

## Problem

The simulation and the local fault runs share one kernel and one page cache, and their authors also wrote the store. They cannot
show what a real power loss does to a real file system. This check was made independently of the code, on five virtual
machines whose power can be cut, with clients on a sixth. [Performance across machines](../docs/performance-cluster.md) describes
the hardware and has the figures of the runs with 300 clients.

## Recorded histories

Each is `revbench faults --endpoints ... --rate 8000` with storm-mixed as the background load. All passed every check.
Members had 8 cores in runs 1 to 4, and 4 cores afterwards.

| Run | Commit | Objects, streams | Faults | Operations | Revisions |
|---|---|---|---|--:|--:|
| 1 | `dda8e99` | 2 million, 500 | 21 power losses: 11 of one member (at least 7 of them the leader), 4 of two, 6 of all five, one of those during a start. 4 partitions, 2 of them one-way | 129,026 | 4,938,372 |
| 2 | `928dee7` | 2 million, 105 | 4 power losses. A disk at 20 IOPS on a follower and on the leader. A full disk on the leader, with a power loss, and on all five. The leader's clock 2 h ahead and 2 h behind. A reboot of the third member after two were down for 40 s. An old copy of a directory. A replaced machine | 221,808 | 3,877,078 |
| 3 | `32c88f3` | 200,000, 105 with `WatchBatches` | 7 power losses. 3 partitions. All five started on unsynced copies before a power loss. A damaged log. A full disk. Only three of five returning, then attested | 148,381 | 2,675,758 |
| 4 | `497679a` | 200,000, 105 | 6 power losses. 2 partitions. A damaged log. A slow disk. A killed leader | 87,953 | 1,748,700 |
| 5 | `e99421f` | 200,000, 105 | A rolling upgrade from `5eb274d`, then 14 power losses, 7 of them of all voters. 4 partitions, one of them one-way | 192,246 | 5,528,958 |
| 6 | `8caf614` | 200,000, 105 | Run 5, with three more power losses of one member | 192,681 | 5,675,513 |
| 7 | `04f9bb5` | 200,000, 105 | 6 power losses, 3 of them of all five, one of those with an old and an empty directory | 38,192 | 1,894,366 |

The power losses of runs 5 and 6 include:

- all five, with one returning on a copy that is 95 s old and another on an empty directory;
- all voters, directly after a promotion that two partitioned members missed, and again after the removal of the leader;
- all five during their start after the previous one, and an emptied member 4 s into its recovery;
- the leader, when two other members have been down for 30 s.

That is 75 power losses, counting a loss of several members as one.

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
