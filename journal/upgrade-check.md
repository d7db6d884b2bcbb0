# Check of the upgrade, and of the last changes to relays

An independent model tester followed the changelog and the manual with the real programs, on one heavily loaded host. Its scripts are not in the repository.
It found [one bug](bugs/repeated-list-has-no-time-for-barrier.md), and no lost write or wrong answer.

## Upgrade

Five members and two proxies of c534272 were upgraded with the version held, returned, upgraded again and finalized. Meanwhile two instances of revbench ran
storm-mixed with clientv3 at 300 writes/s each, one through the proxies. Another client wrote unique keys on every endpoint without retries, and held leases of 10 s.

The mixed cluster had each build as the leader, as a proxy of the other's member or proxy, as a wiped member that forwarded to the other, and as the `revctl` of a restore.

| Check | Result |
|---|---|
| revbench | 528,530 events verified. Three requests failed, all at the one SIGKILL |
| 22,324 acknowledged writes, 5,583 reads, 5,582 reads at a time, 7 leases | No violation |
| 113,159 versions with their commit times, on five members and a proxy | Equal, also to three earlier dumps. No time was uncertain |
| A backup saved during the hold | c534272 restores it, with equal history |
| `finalize` beside an old member, and c534272 on finalized data | Both are refused |
| Directories of a0e6e88, b848b8a, b70f9a8 and c534272 after SIGTERM and SIGKILL, one that all four wrote in turn, and their backups | Nine cases of about 4,300 versions: every key, version, lease and commit time is equal, also on a wiped member |

## The last changes

| Change | Test | Result |
|---|---|---|
| One deadline, queue timeouts | 3,500 writers on members and three chained proxies, with 28 pauses of 4 to 8.5 s. One run was mixed, and one all new | 322,000 writes were acknowledged and 112,000 refused. No refused one was applied |
| Long calls | A list, stream, backup, delete, restore and purge of 25 MB through two proxies at 1.5 MB/s | All succeed, in up to 77 s |
| Relayed tokens | Logins on a member and on two chained proxies, then expiry, a new password, a revoked role, a recreated user, `auth disable`, and a login on a stale member | No such token could read or write |
| Redirected password clients | 36 clients with leases of 10 s, during ten restarts and four pauses of a majority | No lease was lost |
| Commit times | Peer round trips of 300 and 600 ms, leader transfers and a pause, also mixed | No uncertain time among 2,429, and none of 684 reads at a time was refused. Clocks were not skewed |
| Admission | 2,700 writers of small values beside 12 of 200 KiB, on throttled mixed members | No error among 384,000 writes. The slowest large one took 2.6 s |

The change of commit times needs no cluster version: it alters only the leader's choice of a time, whose encoding c534272 already has.

A chain's first list of those 25 MB took 58 and 47 s, against 29 and 39 s through proxies of c534272. The cause of that difference was not established.
Both builds fetch such a list more than once, and a second list took 20 s with each.

At 600 ms, leader transfers and the pause timed out 20 writes in the mixed cluster, 10 with c534272 alone and none with this build alone, in one run each.

## Changed tests

| [Entry](changed-tests.md) | Verdict |
|---|---|
| One deadline | As strict between new servers: both tests fail if the elapsed time is not sent, and `test/leases` fails if a real member ignores it. Nothing bounds a read that moves to a member of c534272 any more |
| A removal that an attestation gives up | Justified, and the scenario fails without it. It excuses every exited member after an attestation, also if a survivor held its removal |
| The bound in `TestSmallWritesBypassLargeOnesOfTheSameClient` | Stricter |
| Floods on a proxy | By reading: the replacement checks the order of the writes, which is what a client sees |
