# Detecting a lost leader

## The problem

With etcd 3.7.4, killing the leader stalls writes for 0.94 to 1.61 s, and the writes in flight fail. The target is 250 ms and no error, without needless elections under overload.

## Options

| Option | Result |
|---|---|
| A short election timeout alone | The Raft library randomizes it up to double, so 250 ms needs a timeout near 100 ms. On a busy host we saw pauses and queues longer than that, each of which would depose a healthy leader. |
| An adaptive (phi accrual) detector | It learns the usual spacing of heartbeats, but the pauses that matter are rare and abrupt, so it would misjudge them like a short timeout. Not built. |
| **Closed connections as evidence, and a 400 ms timeout for silence** | Chosen. The kernel closes a dead process's sockets at once, and no load can imitate that. |

A follower whose connection from the leader closes forgets the leader and campaigns. That is harmless if only this one connection broke: the others still hear the leader and ignore the pre-vote.

The follower's timer is ours, not the library's, for two reasons. The library's random source cannot be seeded, which rules out a replayable simulation. And after a closed connection all followers would campaign in the same instant, so they go in a fixed order, 20 ms apart, with a randomized, doubling backoff after that.

Three cases need more than a timer:

- **A leader that can send but not receive** keeps its followers loyal until it steps down, and they would then wait another timeout. It tells them when it steps down.
- **A leader with a stalled disk** sends heartbeats as usual, because log writes are asynchronous. After one timeout it transfers leadership, but only to a voter that has acknowledged more than its own disk has, so that members on one slow disk do not pass leadership around.
- **A graceful stop** transfers leadership before it drains its clients.

## Measured

`revbench scenario failover --objects 100000` at 8,000 writes/s, on a host with a load average near 100, which makes it a test of false alarms too. In the last of three rounds the longest write stall was 166 ms after a kill, 407 ms after a pause and 21 ms after a graceful stop. No client of a surviving member got an error in any round; [proposals.md](proposals.md) explains why. [Performance](first-release-one-host.md) has the figures of an idle host.

## Every silent loss within 600 ms

[The extension after a late message](leader-under-overload.md#options) made one 200 ms delay double the next failover. And Raft checks
for a quorum only once per timeout, so a leader that merely stopped receiving needed up to two timeouts, or six when extended. In a scenario with
four kinds of loss after zero, one or four late heartbeats, 9 of the 12 cases stalled a write for more than 600 ms.

No rule can both tolerate a silence of 650 ms and end one within 600 ms on the same evidence, so it needed other evidence.

| Option | Result |
|---|---|
| Extend to 500 ms only | Too little for the run-queue delays of an overload. Not built. |
| Extend after three late messages | A leader that fails gradually is then replaced slowly. Not built. |
| **Extend only on a member whose own timers are late too** | Chosen. If a member has idle CPU and its leader is silent for 400 ms, the election is not needless. |

The leader now times its quorum itself. A member's own pauses count as silence on neither side, so a paused host keeps its leader, and timers run at
their deadlines instead of at the next 10 ms tick. All 12 cases pass, and a paused leader stalled real writes for 405 ms (one run).

Overload was `storm-mixed` at 18,000 writes/s for about 11 s, with all members on one core and their data in memory. The write p99 was above 5 s. Three alternating runs:

| | Elections, 3 members | `leader is silent` | Elections, 5 members | `leader is silent` |
|---|---|---|---|---|
| Before (6616506) | 1, 0, 0 | 2, 1, 0 | 0, 0, 0 | 3, 1, 0 |
| After (02715d8) | 0, 1, 0 | 2, 1, 1 | 0, 0, 0 | 0, 0, 0 |

Two cases still take longer by design: a loss while the members are overloaded, and a leader that stops receiving from a minority first and
from the others over 400 ms later, which it cannot tell from a bare majority.

## Where the stall after a kill comes from

The election takes 5 ms from the closed connections. The rest of a 78 ms stall passed before the sockets closed, probably because Linux frees a
process's memory first. Closing them earlier needs a second process, or a thread with its own descriptor table, and neither was built: with 2 million
objects at 36,000 writes/s, the stall was 87 ms and the delivery p99 of that 10 s step 48 ms, against 26 ms before it (one run, at 02715d8).

## A wrong guess

Elapsed time advanced only through entries that an idle leader wrote every 500 ms. With a leader change every 300 ms no such entry was ever written, and a 3 s lease was still alive after 120 s. A new leader now writes its first ones sooner.
