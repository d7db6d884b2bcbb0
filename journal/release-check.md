# Release check of the promises

An independent model tester, who wrote none of the code, recorded unmodified clientv3 under faults and checked the record
with its own program. That program is not in the repository.

## Method

- Five members, three proxies (one behind the other two) and two archivers on one encrypted directory. Each had its own network
  namespace. Mutual TLS, users and roles were on, and clients used certificates and passwords.
- The load was `large-cluster` through clientv3 with 342 streams, alternately on members and proxies: 1,500 writes/s on 40,000
  objects for 26 minutes, and 3,000 on 30,000 for 5. That is a twentieth and a tenth of its full rate. The limit was the space
  on the shared host, whose load average was about 80. The window was 45 or 25 s, and `--keep` 60 or 25 s, so both expired throughout.
- An overlay of `time.Now` gave each process a wall clock that was ahead or behind by 0.4 s to 50 hours, constant or stepping.
  At most two members were wrong, and in the last sixth of a run all five. Times are not checked in that part; everything else is.
- One watch records every event. Each call must return that log's state at its revision, and its revision must respect the
  real-time order, which checks linearizability without a search.

| Target | Faults, concurrent between the rows | Count |
|---|---|---|
| Members | Kill, stop, kill all, pause, slow CPU, narrow link, cut-off, partition, one-way partition, no majority, wipe, rollback by replacement, in place and within a bare quorum | 201 |
| Proxies | Kill, stop, wipe, pause, slow CPU, narrow link, cut off from all or from their endpoints | 141 |
| Archivers | Kill, stop, pause, slow CPU, narrow link, cut-off | 140 |
| Clocks | Steps on members, proxies and archivers | 6,534 |
| Admission | 9,000 concurrent writes on one connection | 47 |

## Result

Three runs after the fixes below, on 2564f929 and 1fb6d1cd, had no violation.

| Promise | Checked |
|---|---|
| No acknowledged write is lost or applied twice, and no refused one is applied (P1, P5, admission) | Every recorded write, and 846,000 in floods, of which 86,412 were refused |
| Revisions have no gap and are never reassigned. Calls are linearizable, and none succeeds without a majority (P2, P5, P6) | 3.7 million revisions and 742,237 calls |
| Serializable reads of one process never go back. A past revision reads the same everywhere, and a restore is atomic (P4) | Among those calls, and 24 complete states |
| Watches are complete and ordered, have the right `prev_kv` and split no revision. Progress overtakes no event (P3) | 10.8 million events and 953,167 notifications. revbench verified 13.9 million more |
| Commit times never decrease, and are right to 250 ms or marked as uncertain. A read at a time is right or refused | 45,701 and 54,082 |
| No clock shortens the window | 30,026 compacted errors and oldest revisions |
| No lease expires early, or while it is renewed | 4,636 expiries and 139 renewed leases |
| No call or event follows a revocation, and no permitted call is denied | 784 revocations of five kinds, 106,880 calls and 6,222 watchers |
| An archive restores a state that the cluster had, with its users, within `--keep` and without a gap | 142 random points and 78 times, each started as a member and compared in all keys without a lease. 8 times were refused as ambiguous |

The longest time without a new revision was 9.2 s; partitions without a majority lasted up to 9 s. 552 leases expired over 2 s
late, outages included; with wrong clocks alone, none of 380 did.

After each run the checker detects 24 violations that are planted in copies of the record. Programs with three planted defects (no read
barrier, a wall clock 1 s ahead, a monotonic clock 25% fast) failed nine of its checks within a minute.

`revctl kubeadm restore --archive` passed on three nodes with users, an encrypted archive and a running archiver: to a time, then
after the loss of all disks, then to a time in the first cluster.

## Finds

| Find | Found by | Outcome |
|---|---|---|
| [A delay backdated the writes of a leader with a slow clock](bugs/delay-backdates-slow-leader.md), so reads at a time were wrong | The record | Fixed, with a remaining limit |
| [A cut-off server denied a permitted call](bugs/denial-without-majority.md) | The record | Fixed |
| [A proxy refused all new tokens](bugs/proxy-refuses-token-of-slow-clock.md) if clocks differed | Reading the code. In the runs, clientv3's repeated logins hid it | Fixed, with a remaining limit |
| [Small writes starved large ones](bugs/small-writes-starve-large-ones.md) | A bulk load on narrow links. Two loads that were limited by processors or by pauses did not show it | Fixed |
| Among 6,000 concurrent large writes of the same connection, 39% and 53% of the small ones were refused (c534272: 89%). Quiet connections lost up to 5% in another overload | The same setup | Known issue |
| The kubeadm steps did not mention the archiver, which exits after a restore | Running them | Fixed |
| `TestSmallWritesBypassLargeOnesOfTheSameClient` no longer bounded the admitted small writes | Review | It does again |

## After the last change

`8e08a712` passed 8 minutes with a new seed: 136 faults, 1,710 clock steps, 188,968 calls, 2.7 million watch events and 61 restores from the archive. [The upgrade check](upgrade-check.md) passed on it too.

By mistake, that seed first ran on `cab6a331`, which lacks the fixes above. It failed with 113 wrong times and 54 false denials, so the run reaches both defects.

## Not covered

Power loss, since a killed process keeps the page cache; S3; link delays without a queue; changes of the membership; the full rate and size.
The kernel's file times kept the right clock, so a member with a wrong one always restarted as unverified.
