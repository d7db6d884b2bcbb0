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

`revbench scenario failover --objects 100000` at 8,000 writes/s, on a host with a load average near 100, which makes it a test of false alarms too. In the last of three rounds the longest write stall was 166 ms after a kill, 407 ms after a pause and 21 ms after a graceful stop. No client of a surviving member got an error in any round; [proposals.md](proposals.md) explains why. [Performance](../docs/performance.md) has the figures of an idle host.

## A wrong guess

Elapsed time advanced only through entries that an idle leader wrote every 500 ms. With a leader change every 300 ms no such entry was ever written, and a 3 s lease was still alive after 120 s. A new leader now writes its first ones sooner.
