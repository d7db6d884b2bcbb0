# The simulation

Real processes give a few faults a minute and cannot repeat one. The rejoin protocol needs three or four faults within a few messages of each other, so we needed millions of faults, and a replay of each failure. [Testing](../docs/testing.md#simulation) says how to run it.

## Design

| Question | Options | Choice |
|---|---|---|
| Time inside a step | Atomic steps never deliver a message during a sync. `testing/synctest` runs the real goroutines, but in an order that no seed fixes. | Each worker is a coroutine that is suspended in every sync. Workers that share a mutex take turns, so applying never overlaps a storage maintenance step. |
| When a worker runs | Polling every step after every event would hide a missing wake-up. | The simulation and production use the same list of workers, channels and periods. |
| Linearizability | Porcupine searches, and is slow with many unknown outcomes. | Every answer carries a revision, so the order is known, and each answer is checked when it is given. `revbench faults` uses porcupine on real processes. |
| Which faults | With all kinds enabled, the cluster is mostly down. | Each seed enables a random subset. |

## The long run

100,000 seeds at commit `5638544` took 7 min 38 s on 10 cores and found no violation. Thirteen ended without a verdict, because a member with a full disk dropped its data while a minority had already lost theirs.

| | | | |
|---|---|---|---|
| Simulated time | 192 h | Acknowledged writes | 3,434,244 |
| Kills | 489,009 | Power losses | 487,947 |
| Crashes at a file operation | 95,803 | Failed file syncs | 46,078 |
| Rollbacks | 116,072 | Wiped disks | 90,662 |
| Flipped bits | 77,385 | Partitions | 678,450 |
| Elections | 330,684 | Snapshot transfers | 125,712 |
| Membership changes | 36,438 | Watch events | 7,291,160 |

## Bugs found

None of them gave a client a wrong answer. Each has a scripted scenario or a test in its package.

1. **A removal could cost the quorum for good.** The removed member stopped as soon as it applied its removal. If the others had not heard of the commit, or restarted before it was in their logs, they still counted it. Going from two members to one needed a single lost message. Keeping it voting is not enough, since its log can be the longer one. It now also tells the others what is committed, and stops when a majority has that on disk.
2. **Snapshots spread a flipped bit.** The checksums of a transfer were computed from the damaged file. The receiver then found the damage and discarded its own log, so one bad disk could use up the fault model. The source now verifies each file first.
3. **A member whose reads hit damage never repaired itself.** Only applying and maintenance triggered a repair.
4. **The leader flooded a member that had lost its disk.** Raft answered each rejection with the same append, up to 256 KiB for every round trip of the whole snapshot transfer. No check saw it. It appeared as a run that never ended, while a planted bug was in, and there is now a limit on the message rate.
5. **A wait named nobody.** After a power loss during the addition of a voter, the members rightly waited for that voter, and reported "unreachable: none".

Many early failures were errors of the fault model: a new voter has no data, and counts toward the minority until it has caught up.

## Can the checks fail?

Bugs are planted through `go test -overlay`, so the product has no switches. CI requires ten to be caught, with the expected message: acknowledging before the sync, matching results by log index, skipping ReadIndex, dropping an event between history and live, voting after a rollback, voting below the recovery floor, applying a resent proposal twice, trusting the leader's clock, and early expiry of leases and of history.

Planting bugs also showed where the faults were too weak. Voting below the floor survived a search of minutes with independent faults. One compound fault, which rolls a member back and moves it to the stale minority while the leader restarts, catches it within 200 seeds.

We then removed or weakened 14 single rules of the protocol. Six were caught at first. Stalled links with faults aimed at elections caught a seventh (a fence at the highest reported term), a scenario an eighth (counting absent voters), and messages from before a restart a ninth (ignoring the probe's nonce). Five still survive 3,000 to 4,000 seeds, so these rules rest on [argument](rejoin-protocol.md) alone:

- the fence at the highest term plus two, not plus one;
- granting a pre-vote only from the preceding term;
- adopting the barrier's term;
- a checkpoint's minimum term;
- a read's wait for an entry of the confirming term. A replica serves only after its own first proposal, which hides this one.
