# Making consensus changeable

## The problem

`consensus.Node` had 129 methods in 20 files, any of which could touch any field, and eight files forged, edited or dropped Raft's
messages. The rejoin protocol and the failure detector could be tested only through a whole simulated cluster.

## Options

Compared by argument.

| Option | Result |
|---|---|
| A mutex or goroutine for each part | Almost every input touches several parts, and each hand-off [costs a wake-up](replication-cost.md). |
| Parts that call back into the Node through an interface | The interface would expose most of the Node, and every test would need a fake of it. |
| **Parts as plain state machines: the time is a parameter, and the result says what to do** | Chosen. The Node keeps one mutex and only connects them. A script of inputs and expected outputs tests each. |

The log, apply, checkpoint and snapshot queues stayed in the Node: they consist of little but its locking and I/O.

The split (03751ae) left the time and size of every message unchanged in 1,000 simulation seeds.

## What the invariant checks found

One wrong belief, at seed 27: that a member without a rejoin floor sends no Raft message. It acknowledges a position that a peer has
announced as committed. That completes no quorum, so the invariant now states the exception. The checks scan the pending proposals after every
input, which is why the product is built without them.

## Pacing a lagging follower within Raft's contract

[Raft fills a follower's whole window at once](snapshot-transfer.md), and `Storage.Entries` ended that burst by returning nothing, which
its contract forbids. It guessed from its arguments that the caller was sending to a follower.

| Option | Result |
|---|---|
| Return one entry at a time | Allowed, but Raft calls again until the window is full. |
| A window of 2 MiB | Measured earlier: a p99 of 10 to 12 ms instead of 6, and a follower with a stalled disk serves for a quarter of the time. |
| Entries without data, filled in when they are sent | The window then counts no bytes, and apply needs the same trick. |
| **Withhold the follower's acknowledgements from Raft, and send the committed backlog ourselves** | Chosen (6616506). An acknowledgement below the commit index commits nothing. Raft's probes stand in for a retransmission timer. |

In three alternating runs of `revbench scenario return-late --objects 100000 --absence 9s --backlog-rate 30000`, the write p99 during the return was
27.1 (with steal time), 6.1 and 6.1 ms before, and 4.9, 4.9 and 5.6 ms after. The member served after 2.5 to 3.5 s before, and 3.0 to 3.1 s after.

Two mistakes in the first version were found by reading. Raft's own position for the follower goes stale, so once the log was truncated past
it, the leader would have demanded a needless snapshot. And a distant follower always trails by many entries, so it would never have returned to Raft.

The second guess in `Entries`, which shortened the probes of a follower that had lost its disk, became a documented setting: one entry per message.
