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

The cost does not matter for the target workload: kube-apiserver never renews. For other clients a renewal is a command of about 11 bytes that shares entries with writes. A stream keeps many renewals in flight, since one at a time would limit a client to one per commit.

## Details that took thought

- **Expiry runs after an entry's commands.** A renewal that an election has delayed arrives in the same entry that passes the deadline. In the other order it would find its lease gone.
- **Expiry is bounded** to 2,000 leases plus keys per entry. The keys of one lease must go in one revision, so a lease with 100,000 keys still stops writes: for 0.3 s at first (0.9 s in another run on the same loaded machine), and 0.17 s [now](lists-and-shapes.md#cliffs).
- **The key sets are not in the checkpoint.** They are rebuilt from the engine at start, so a checkpoint costs three varints per lease.
- **The state machine sums the increases of the elapsed time** instead of using its value. A cluster restored from a backup starts at zero again, and its leases keep their remaining time without a special case.

## A failure

We assumed that this design made the "repeated elections" fault impossible. The test for it failed: with the leader moved every 300 ms on an idle cluster, a 3 s lease was still alive after 120 s. An idle leader wrote its first time stamp after 500 ms, and the time after a term's last stamp is never counted, so the clock stood still. Any write hides this, because it carries a stamp.

Idle stamps now start after one heartbeat interval and double up to 500 ms, so about half of a term or more is counted. That costs a few empty entries per election. `TestLeaseExpiresDespiteRepeatedElections` now ends within the 6 s that its package takes.

## Mass expiry

The bound on expiry per entry became a rate limit on an idle cluster, which has two entries a second: 2,000 leases with one key each. A higher bound would stall writes for longer, and only move the limit. The leader now repeats the [commit notice](commit-notice.md) as soon as the last one is applied, while leases are overdue. Writes still pass between those entries.

Three members on a busy host, one key per lease, all deadlines within one second; delay of the last expiry:

| Leases | Idle entries only | With notices |
|--:|--:|--:|
| 30,000 | 13.9 s | 0.8 s |
| 300,000 | Not run | 3.3 and 4.5 s |

The slowest concurrent put took 70 ms at 300,000. The first version of this measurement showed no fault in the old build, because its probing puts supplied the entries.

## Renewals in an overload

Renewals shared the writes' admission limit and the leader's queue. They now have their own limit, and go first into each entry, of which they can take half from waiting writes. The leader recognizes them by their first byte, so the peer protocol is unchanged. A proposer must not count a renewal's completion as progress: the writes that it overtook would seem lost, and be resent into the overload.

That was not enough. A stream had at most 256 renewals in flight, which at a write latency above one second is about 200 a second. Three members with one processor each, 12,000 concurrent writers for 15 s, and one clientv3 stream that keeps all leases alive; surviving leases, one run each:

| Leases, TTL | Before | Priority | Priority, and 4,096 in flight |
|---|--:|--:|--:|
| 200, 3 s | 20 | 199 | Not run |
| 3,000, 5 s | 0 | 0 | 3,000 |
| 3,000, 3 s | 0 | 0 | 1,902 |

Entries are applied in order, so a renewal's answer still waits for the writes that were appended before it. clientv3 abandons a lease when an answer takes about half of a 3 s TTL, which probably explains the remaining losses. Avoiding that needs a shorter backlog between the log and apply.
