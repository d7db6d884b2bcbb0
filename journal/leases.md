# Leases through the log

## Problem

In etcd only the leader knows the deadlines. Two reported faults follow from that. A new leader gives every lease its full TTL, so under repeated elections nothing expires. A deposed leader with a stalled disk later proposes the revocation of leases that were renewed elsewhere. We wanted the remaining TTL to survive elections, and no decision that depends on one member's memory.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| Deadlines in the leader's memory, with periodic checkpoints of the remaining TTL (etcd's optional mode) | A renewal after the last checkpoint is lost with the leader, so the successor must either add time or risk expiring early. It needs a forwarding RPC, a leadership check per renewal, and revocations fenced by term |
| Renewals in the log, deadlines in wall time | A clock that jumps forward expires everything, and so does an outage during which no client could renew |
| Renewals in the log, deadlines in elapsed time, expiry proposed by the leader | The proposal races with a renewal that is already in the log, so apply must check the deadline anyway |
| **Renewals in the log, and expiry computed by every member from the entry's elapsed time** | Each renewal costs a commit |

The cost does not matter for the target workload: kube-apiserver never renews. For other clients a renewal is a command of about 11 bytes that shares entries with writes. A stream keeps up to 256 renewals in flight, since one at a time would limit a client to one per commit.

## Details that took thought

- **Expiry runs after an entry's commands.** A renewal that an election has delayed arrives in the same entry that passes the deadline. In the other order it would find its lease gone.
- **Expiry is bounded** to 2,000 leases plus keys per entry. The keys of one lease must go in one revision, so a lease with 100,000 keys still stops writes: for 0.3 s at first (0.9 s in another run on the same loaded machine), and 0.17 s [now](lists-and-shapes.md#cliffs).
- **The key sets are not in the checkpoint.** They are rebuilt from the engine at start, so a checkpoint costs three varints per lease.
- **The state machine sums the increases of the elapsed time** instead of using its value. A cluster restored from a backup starts at zero again, and its leases keep their remaining time without a special case.

## A failure

We assumed that this design made the "repeated elections" fault impossible. The test for it failed: with the leader moved every 300 ms on an idle cluster, a 3 s lease was still alive after 120 s. An idle leader wrote its first time stamp after 500 ms, and the time after a term's last stamp is never counted, so the clock stood still. Any write hides this, because it carries a stamp.

Idle stamps now start after one heartbeat interval and double up to 500 ms, so about half of a term or more is counted. That costs a few empty entries per election. `TestLeaseExpiresDespiteRepeatedElections` now ends within the 6 s that its package takes.
