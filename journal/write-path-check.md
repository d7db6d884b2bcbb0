# An independent check of the write path under faults

A model tester who wrote none of this code ran commits d02c1c7 to c8cc3bf.

## Method

A recorder drove 3 or 5 members and a chain of 1 to 3 proxies with gRPC and clientv3: values of 300 bytes to 1.3 MB, many of them
10 KB and incompressible, reused and unique keys, leases, a retention of 12 to 40 s, and purges. It compared every answer with the
event log, on which all members had to agree.

| Promise | Check |
|---|---|
| P1, P5, P6 | Each acknowledged write is in the log once, at its revision. A refused one is not. One with an unknown outcome is there at most once |
| P2 | No gap. No write or default read has a revision below one that was acknowledged before it began |
| P3 | Each watcher equals the log, with `prev_kv`, across moves between servers. It resumes from its last progress notification |
| P4 | Ranges, counts, RangeStream and filtered ListVersions equal the log at their revision |
| Time | No lease ends early or stays. No compacted error for a read inside the window (last two runs only) |
| Purge | After a final purge, no member's file has the plain header of a discarded value. A delta-encoded header would not be seen |

With two planted bugs (progress for a busy watcher; a key filter without the first components of a block), the recorder reported 127
violations in 20 s.

## Runs

- Ten runs: 3.98 million write calls, 3.3 million revisions, 12.4 million watch events, 1.2 million progress notifications, 40,113 range
  reads, 6,338 history listings, 42,212 leases, 20 purges and 231 faults. No wrong answer and no lost write.
- Faults: kill, kill of all, stop, pause, 15% CPU, blocked and slow inbound peer links, wipe, rollback, zeroed key filters and footers
  (detected and repaired), and killed, paused, throttled and downgraded proxies.
- Three runs held the cluster version and switched members between c534272 and the new build 28 times; two of them then finalized.
  One run used the race detector (no report). Two saturated the members.
- In one saturated run, a restarted member was not ready within the recorder's 60 s. It recovered when the load ended, which
  docs/guarantees.md allows. Two runs had a failed final read that the recorder caused (a response above the memory limit; its own pauses).
- `revbench faults`, seeds 101 to 103: 92 faults, all checks passed.
- Simulation seeds 7,300,000 to 7,302,999 at d02c1c7 and 7,400,000 to 7,402,999 at a18a888: all passed.
- c534272 restores and serves a backup of a held cluster with raw files that expired in place. At a quota of 200 MiB with incompressible
  values, deletions clear NOSPACE as in c534272.
- A shed client whose other endpoint is killed or stopped waits at most 0.3 s.

## Found

- Shedding locked out a client with one endpoint for 15 s at a time (24 s at most) if it paused together with its member: 17 of 24
  clients, against 0 of 12 with `--shed-clients=false` or with only the member paused. One pause covered the whole retry timeout.
  Fixed in d116987. Afterwards 0 of 28, down to 2 ms of running time in 300, with a longest wait of 1.2 s.
- `revbench faults` listed three workloads that it could not run. It now refuses them by name (3109503; one new case in
  TestBadInputNamesTheCause).

## The widened pattern of SlowClockInBareMajorityBackdatesNoWrite

It is as strict. The scenario and its checks are unchanged. With the planted bug, the uncertainty check now fails first, and without that
check "before its request" fails one revision later, with three and with five members (seed 0).

## Not tested

Power loss and full disks on real processes, History.Restore under these faults, the hourly erasure, the monotonicity of serializable
reads, and TLS outside one `revbench faults` run.
