# Large incompressible values

## Problem

`large-cluster` offers 29,000 writes/s and 100 MB/s, mostly encrypted Pods of 8 to 11 KB, over mutual TLS. On a busy host a
fifth of that was refused. We expected the processors to be the limit, and counted what happens to a value.

A profile of the leader (3.6 cores, 124 µs per write) had 20% in system calls, 14% in `memmove`, 7% in encryption, 4% in
clearing new memory, and 4% in deltas that all failed. It allocated 970 MB/s, and a follower 780.

Unless stated, runs have five members and the generator on a quiet 32-core virtual machine, and 200,000 objects.

## Copies of one value

Counted from the code, in user space, without those inside TLS, of watch responses and of the proposer's request.

| Step | Leader before | After | Follower before | After |
|---|---|---|---|---|
| Peer read buffer | New memory | Reused, then a copy | New memory | Reused |
| Building or decoding the entry | Two allocations and copies | Two copies, one allocation | Allocation and copy | The same |
| Queueing for four followers | Eight copies, under the mutex | None; up to four of ciphertext, outside it | | |
| Commands out of the entry | Allocation and copy | None | Allocation and copy | None |
| Delta and dictionary search | Two copies | None | Two copies | None |
| Log buffer, storage buffer, watch event, old value | Four copies, two allocations | The same | The same | The same |

The checksums stay: two CRCs in the log, one of the record, one of the old value, xxh3 for the state hash, and SHA-256 of the
storage file, which at 4% of a follower is the only one that matters.

## Each change

CPU per write in µs, in two rounds, each build with the rows above it. The first row's other round had steal time.

| Change | Five members | Least busy member |
|---|--:|--:|
| None | 604 | 103 |
| The peer queue refers to the entry; TLS records share a write; one read buffer | 555, 589 | 98, 101 |
| One allocation per entry; commands alias it | 593, 607 | 102, 104 |
| No search for ciphertext; eight probes for other random data | 544, 563 | 93, 96 |
| A follower's own records are omitted | 562, 573 | 97, 97 |

Only the third change is clearly above the noise of about 5%. The probes cut a failed delta of 10,700 bytes from 8.3 to 2.3–2.9 µs.
They first ignored repetitions within the value, which an existing test caught. The omission saves no measurable CPU on
loopback. It is for the leader's link: a follower is no longer sent the fifth of the bytes that it proposed. That was not
measured across machines.

The omission needs no acknowledgement. A follower whose proposal has ended drops the append, as if it were lost, and the leader
omits records only from the first transmission of its newest entry.

## Result

Steps of 6 s with a list of all Pods, in three alternating runs. Nothing was refused.

| | Delivery p50, ms | p99, ms | CPU per write of all members, µs |
|---|--:|--:|--:|
| `c534272` | 17.9, 12.3, 17.4 | 57, 34, 152 | 613, 626, 618 |
| Now, with the changes to watches and storage of the same day | 10.8, 9.2, 9.5 | 23, 20, 22 | 585, 579, 588 |

`large-cluster-plain` had a p99 of 22, 12 and 10 ms in steps of 7 s.

## The disk is the limit

In longer steps nearly every run of every build collapsed after 7 to 9 s. We first blamed our changes, and then the list, which
starts after 6 s. Without lists it collapsed too. Five threads that write 2 MiB and sync showed the cause:

| | MB/s |
|---|--:|
| Overwriting | 3,600–4,100 |
| Appending, the first 9 GB | 930–1,090 |
| Appending after that | 290–310 |

The logs recycle their files, but five members append 535 MB/s of history to this one disk. No design that stores five copies of
an incompressible value can hold that rate there. On tmpfs, 18 s were held, with a p99 of 11 to 20 ms in 17 of the 19 seconds with the warm-up; three
other runs there had heavy steal time and a p99 of 30 ms to 1.7 s. With a window of 3 s, so that blocks are freed, one of three runs
with as much steal time held 15 s at 78 ms, and two lost a watcher to the window.

### Writing a value once

Storage could refer to a value in the Raft log instead of writing it again. That would remove the overwrites and keep the appends. Before building it, we replayed both patterns without revstore: five threads
append 510 MiB/s in synced writes of 1 MiB for 28 s, with and without five that overwrite as much. Three alternating runs:

| Pattern | Appends in the slowest second, MiB/s | Seconds below 500 | Slowest write, ms |
|---|---|---|---|
| Log and storage | 309, 371, 240 | 14, 2, 6 | 76, 44, 50 |
| Storage only | 509, 470, 330 | 0, 1, 13 | 18, 43, 31 |

Every slowdown began after 14 or 15 s, at about 7.5 GB of appends, with or without the overwrites. So writing once would help on this host, but would not hold the rate in every run. It would also tie the format of
storage to that of the log, and was not built. A window of 6 s, which frees blocks, did not help either ([scorecard](scorecard.md#the-main-job-with-huge-pages-and-prefetches)).

## Small writes

Fairness between connections protects Node Leases only while they have their own connection and far less pending than Pods.
Writes below 2 KiB now bypass a member's backlog of large ones, and overtake those on the leader. A proposer therefore
detects losses for each size class; with one sequence, every overtaken Pod would have been sent again.

| Attempt | Outcome |
|---|---|
| Small writes share the allowance of low-volume clients | An existing test failed: they used it up |
| A backlog is large if large writes have most of its cost; up to 3/8 of the window | In this workload the two classes cost about the same |
| By bytes; up to 7/8 of the window | Kept |

Tests of the queues show the bypass. **In an overload of the processors it gains almost nothing.** At 55,000 writes/s on tmpfs, the completed
percentages of Lease writes and of all writes were 52/54, 88/89 and 88/88 without it, 74/74, 89/88 and 84/84 with the second attempt,
and 82/81, 93/88 and 84/83 with the third. An overload of the disk or the link alone was not measured.

Counters at each refusal later showed why. A member that lacks processors has its queue in the sockets, and its readers take turns, so
the pending writes are often all small, or none. `large-cluster` at 16,000 writes/s on one member with one processor, on a busy host:

| Change, each added to the last | Completed Leases, % | Other writes, % |
|---|---|---|
| None | 35, 31 | 54, 56 |
| Small writes beyond the bypass wait first and are refused last (at 25,000/s, against 31 and 53) | 32 | 56 |
| The headers' exemption also follows the last 4,096 writes | 70, 69 | 73, 73 |
| **So does the queue** | 99, 100 | 83, 81 |

The Leases' p99 is still 2.4 to 3.5 s, because their connections get no larger share of the readers' time. [That came later](large-write-cost.md#node-leases-on-a-member-that-lacks-processors).

The first such comparison was void: when all Leases were busy, the generator drew another kind, so a slow server got more Pods.
