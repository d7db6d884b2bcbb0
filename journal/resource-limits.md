# Random requests against few resources

## Problem

Each known way to exhaust a member had its own regression test, but nothing combined them. `test/resources` sends bursts of every call to three members with 512 MiB of memory and disk each. Its first seed passed. The next three failed, with peaks of up to 3,648 MiB and with the well-behaved client's puts timing out. Profiles were taken whenever a member passed its budget or that client had waited for 4 s.

## Findings

| Cause | Evidence | Change |
|---|---|---|
| Backups had no limit | 1,320 MB of one heap; `too many open files` in the same series | Three at a time |
| gRPC's buffer pool has no size between 32 KiB and 1 MiB | 233 MB in responses of `Subscribe` | A pool with powers of two. A subscription reads a page only when it can send it |
| A forwarded stream buffers a window of 1 MiB | 290 MB of gRPC buffers on a member that was forwarding; the attribution is inferred | Charged to the large responses |
| Streams, concurrent reads and unread events had no limit | Up to 9,491 goroutines | Counts derived from the budget. Stalled calls end above a share |
| A put with `ignore_value` is small in the admission window, but loads a value on every member | Over 90% of the apply step in two profiles | At most 64 in the log per member |
| The apply step of a restore reads all revisions after its plan | 80 to 90% of the apply step when puts timed out in seeds 10 and 11 | One restore at a time per member |
| Commands refused by the put limit each polled on a goroutine | 34% of one member's processor time | One bounded queue |

The first five changes were measured only together: the three failing seeds then peaked at 429 to 473 MiB. Go's own limit is 461 MiB.

## Options that were not built

- **Ending a stream as soon as unread messages exceed their share.** Streams share encoded events, so one large event for 1,000 healthy watchers counts 1,000 times. Hence only calls without progress end.
- **Charging copied values to the admission window.** Its queue is in order, so ordinary writes would wait behind the copies. Waiting outside the queue also lets a canceled call leave.

## What remains

- With ten times the clients and three processors per member, three runs of 15 to 20 s kept all members up, and they recovered in 9 to 14 s. But two had peaks above the budget (535 and 562 MiB), and the well-behaved client waited up to 15 s. Three later runs of 30 s gave no valid result: the test process itself grew above 20 GB and did not finish, for an unknown reason.
- The proposal queue is not fair between clients: a put waited up to 7 s behind another client's burst.
- Comparisons over large ranges, and deltas against large values, also cost the apply step more than their size suggests. The test does not send them.
- The keys of watchers, and a stream request that its handler has taken, are not charged.
