# The leader under overload

[The runs on real machines](real-machines.md#what-failed) left three availability failures. None gave a wrong answer.

## A leader that lags

A leader whose apply was 3 s behind refused requests for 2 minutes of a bulk load, and went on doing the leader's work.

| Option | Result |
|---|---|
| Mark only this member as unfit | The successor is the voter with the longest log, which says nothing about its apply. Voters that all lag behind a replica would pass leadership around. |
| A flag in the member report | It changes the wire format, and accepts a successor that is 2.9 s behind. |
| **Compute every voter's lag from the applied indexes that are already reported** | Chosen. The leader transfers at 3 s, and only to a voter below 1 s. Without one it stays. |

The first two were compared by argument. The monitor now keeps a sample per report interval. Its single target index could take up to
twice the limit to show a lag. A transfer that fails blocks writes for an election timeout, and was repeated at the next heartbeat; it now
waits five timeouts.

Five local members ran storm-encrypted at 2,000 writes/s, with a sleep compiled into the leader's apply step, one run each. Before, the
leader stayed. Afterwards, all five knew a new leader 6 ms after it had stopped serving, and the longest write stall was 44 ms instead of 25.
In both runs the slow member remained behind, and 102 and 251 writes that it had admitted before that timed out.

Two attempts to provoke the lag with a bulk load failed. A leader on a third of a core also replicates slowly, and so slowed all members.
With the sleep, 48 closed-loop writers pushed it past 3 s in only one of two runs, probably because they all came to wait on it.

### Why a slower member stays behind

A member admits a write when it has applied an earlier one. So clients that saturate the cluster run at the apply rate of the members
that serve. One that is 5% slower is 3 s behind after a minute; its clients move to the others, the rate stays, and it catches up only with the CPU
that its clients and its leadership used. For as long as such a load lasts, either the cluster runs at that member's rate or the member lags.

| Option, not built | Why not |
|---|---|
| Throttle while any voter lags | One bad disk sets the speed of the cluster indefinitely. |
| Throttle for a limited time | A load of minutes outlasts the limit. |
| Throttle down to a floor, such as half the rate | An open-loop load that four members can carry would be refused on all five, with an error that clientv3 does not retry. |

The remedy stays with the client: it needs the endpoints of all members, which kubeadm does not configure.

## No stable leader on three overloaded members

### Reproduction

Two of five members are stopped, and the other three run
`revbench run storm-mixed --objects 20000 --rate 500,18000,500 --duration 1s,10s,2s --list-interval 3s`, with their data in memory.
With a core each and 30,000 writes/s there was one `leader is silent` and no election. With one core for all three, the leader stepped down
four times in 9 s, and the term rose by six.

### Cause

The guesses were a long step under the consensus mutex, and heartbeats behind bulk data. An execution trace of the leader, 4 s long,
showed Go's run queue instead, with up to 1,525 runnable goroutines, most of them for watch streams and gRPC's writers:

| Goroutine | Runnable, not running | Longest such wait, ms | Longest wait for a mutex, ms |
|---|--:|--:|--:|
| Readers of the two peer connections | 58 and 61% | 256 and 277 | 53 |
| Their writers | 19 and 28% | 98 | |
| Consensus timer | 33% | 94 | 75 |

A heartbeat and its answer pass through five such waits. The Raft library makes a leader step down after one election timeout without an answer
from a majority, and among three of five members one late follower suffices. The election then needs all three, and their campaigns, 20 ms apart,
split the votes. The real incident had no trace, but its missing keepalives and its leader that stepped down fit this cause.

### Options

Go has no goroutine priorities, and a separate connection for heartbeats would wait in the same run queue. A longer fixed timeout would slow every
failover. Two rules were built:

- **Bare majority.** A leader whose running followers cannot elect another waits four more timeouts for them.
- **Late messages.** A silence of half a timeout that ends by itself extends the timeouts for 4.8 s: a follower's to double, and the leader's as above.
  [An adaptive detector](failure-detector.md) does not help against an abrupt pause, but an overload lasts.

Three alternating runs each, on a host that was busy with other work:

| | Leader stepped down | `leader is silent` | Write p99, s |
|---|---|---|---|
| Neither | 3, 2, 2 | 9, 11, 8 | 7.5, 7.2, 18 |
| Bare majority | 0, 0, 0 | 10, 10, 7 | 8.4, 16, 7.5 |
| Late messages | 1, 0, 1 | 3, 7, 8 | 16, 26, 15 |
| **Both** | 0, 0, 0 | 4, 4, 4 | 17, 20, 23 |

That looked like a cost in latency, but the generator, on three cores, was itself 3 to 12 s late. A repeat had seven cores for it, 15,000 objects and an overload of 8 s:

| | Leader stepped down | `leader is silent` | Write p99, s |
|---|---|---|---|
| Neither | 0, 1, 2 | 6, 8, 5 | 6.9, 15, 8.0 |
| **Both** | 0, 0, 0 | 0, 3, 1 | 5.1, 12, 8.4 |

The generator was still 2 to 11 s late, so neither table shows an effect on latency. With all five members on one core, no leader stepped
down, and the suspicions fell from 15 and 10 to 3 and 2. They matter too: a member that knows no leader for 100 ms refuses calls that require one.

The price is paid only within 4.8 s of a late message: in the simulation, a silent leader is then replaced within 1 s instead of 0.6 s, and one
that sends but does not receive within 2.5 s instead of 1 s. [A later rule](failure-detector.md#every-silent-loss-within-600-ms) limits that to members whose own timers are late.

## An election when 5,000 streams opened

Not reproduced. Five members on three cores, with 20,000 objects, opened 5,000 etcd watch streams and took 5,000 writes/s without a
suspicion. While the streams opened, the leader's peer readers waited up to 95 ms in the run queue, and no consensus goroutine waited over 5 ms for a mutex.
With `--watch-batches`, one generator did not finish opening its 25,000 loopback connections within a minute; there was no suspicion either.

In the real run the streams went to ten replicas, and no election was recorded in the same run without replicas. So the leader's link to 14 followers,
or its host, is a likelier cause than the streams. That is not verified, and the rules above do not cover an abrupt first silence of 400 ms.
