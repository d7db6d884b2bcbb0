# Four kinds of call took several times the memory budget

Found by independent model testers at cab6a331 (LI5), with a budget of 256 MiB. The gateway's chunks are K55.

| Call | Peak that the tester saw | Cause | Fix |
|---|--:|---|---|
| `LeaseTimeToLive` with keys | 1.1 GiB | It built the response first, and kept it during the wait | It reserves from the size of the key set. `readWithBudget` keeps no failed result |
| Watchers with `fragment` | 2.0 GiB | `Split` copied the shared events | It slices them |
| `ReadChanges`, `GetPoint` | 1.5 GiB | No reservation | Both reserve, also when they are forwarded |
| `Observe` | 1.0 GiB | The loopback's client decoded a copy for each stream | It reads the size of a response, reserves, and then reads it |

## The default

Each handler had to remember its reservation. Now `chargeResponse` charges the response of every unary method whose row lacks
`reservesInHandler`. A read that must wait discards its response and runs again. That covers the lists of users and roles, which the
new test took to 272 MiB in the old code. A reservation *before* each such handler was rejected: its size is unknown, and Status
would wait behind large lists.

`Leader` and `Observe` call their own server. With a reservation of their own they could hold the whole share for which the inner
read waits, so they take over the inner one, as the gateway does.

Reserving a page as it grows was not enough for `ReadChanges`: 400 calls each read a first event of 1 MB, and reached 482 MiB. The
page now also takes a scan slot.

## What a wait breaks

K55 stays open. For a while, a watch response of the JSON gateway waited for the memory of one chunk. An independent tester then showed that 60 stalled
clients, which hold that memory, ended 8 to 10 of 10 reading ones: a loopback call that waits counts as stalled. Exempting it would still delay every
reader by 3 s for each round of stalled clients, so the wait was removed.

The loopback watch of `Observe` is aborted in the same way, and a new read of the leader skipped values. It now resumes after its last event.
A tester then made it repeat without end a revision that could never be reserved, so it asks for fragments (`TestObserverPassesRevisionAboveResponseLimit`).

## Tests

`TestConcurrentLargeCallsOfEveryMethodStayWithinBudget` in test/resources sends 400 calls with a large request for each row of the
method table, and 400 for each of 20 methods with a large response. Its peak was at most 246 MiB in 29 runs, and 2.4 GiB in the old code.
That is mostly garbage below Go's limit, so the test now lowers that limit to 192 MiB for a margin.
Also `TestSplitCopiesNoEvent` and `TestObserverSkipsNoValueWhileItWaitsForMemory`.

## Cost

The archiver takes turns with other large reads. The read of a leader counts three times, so it fails at a third of the earlier size of all candidates. Observers of a large value wait for the memory that stalled ones hold, until those are disconnected.
