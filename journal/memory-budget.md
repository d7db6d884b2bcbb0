# One memory budget, and slots for scans

## Problem

Each queue had its own constant, unrelated to the machine, and several paths had none. Legal requests could exhaust a member, and
those that go through the log did so on every member and at every replay. Scans ran in any number, and after their deadline.

## Fixed shares

One counter for all components would use memory best. But apply and consensus must never wait for a client's response, and the write
path would share a lock with reads. So `membudget` gives each component a fraction, up to a maximum. Where a constant existed, it became
the maximum, so a member on a large machine behaves as before. The price is that the largest Range is a quarter of the budget.

Go's memory limit is 90% of the budget. [It was rejected earlier](key-index.md) as a fixed number; at the size where the kernel would kill
the process, collecting often is the better outcome.

The collector's target of 800 MB is gone. By calculation, a constant headroom of 320 MiB would add 100 to 130 MB with a full window, and one of 256 MiB
would add 60 MB and also a quarter more collections to a fresh store. The percentage now falls linearly from 100 to 20 while the live heap doubles from 320 MiB.
That curve was chosen to stay at the measured behaviour: every case of the earlier rule's test has the same result.

## Apply

Three things grew with what commands expand to. Every operation kept the value that it built, although only a prediction needs to.
The limit on results was per transaction. And all transactions of a call were decoded first, at up to 40 times their size. One call of 1,000 small
commands retained 49 to 132 MB in the seven cases of the test, and now stays below a quarter of the smallest budget.

A result above 16 KiB is charged after apply. If memory is short then, it is discarded and read again at its revision. Two designs were dropped:

- Telling apply to defer all reads while a result waits. Ranges between two writes cannot be deferred, and would have failed under ordinary load.
- Failing results that wait beyond a limit. Sixty concurrent reads and transactions in an existing test already reached it. It remains only for ranges between writes.

Always deferring large results would be simplest, but a Compact without retention could then make them fail on an idle member.

## Reads

Memory and slots each have three classes by size. A read that outgrows its class and cannot enter the next frees everything, waits, and starts again.
Time slices in round robin would waste no work, but each suspended scan would hold a view and 2.5 MB of read-ahead.

The engine reports work itself, because a filter, a count at a past revision or a History search can run long without visiting anything.

A fixed timeout of 7 s for memory refused 5,537 of 10,000 concurrent History pages although the queue was moving. It now applies only without progress.

gRPC cannot withdraw a queued response. Replacing its buffers with invalid bytes would spare the connection, but a mistake there corrupts a value
silently. So the connection of a stalled message is closed, and only while others need the memory. Empty marker buffers show the progress.

## Requests

gRPC's decode function gives no length before the whole message has arrived. A limit on concurrent streams would also limit small writes and watches,
and pausing a connection's reader would deadlock, because its requests arrive interleaved. The handlers therefore read the message header from the transport
stream, and refuse what does not fit. They would have to decompress requests themselves if the server registered a compressor.

## Results

One member on 8 cores of a host with a load average of 40 to 70. One run each; memory is the peak of anonymous memory.

| Case | Before | After |
|---|---|---|
| 48 Txns of 64 `ignore_value` puts of 1 MiB | 2,706 MiB resident | Below the test's 1,024 MiB |
| 1,000 concurrent History pages | 5,645 MB, 6.5 s; p99 of other writes 327 ms | 253 MB, 2.7 s; 8 ms |
| 10,000 of them | | 823 MB, 42 s, all answered |
| A Range over 2.2 GB, sorted by value | Refused after 3.2 s at 2,233 MB | Refused after 0.4 s at 290 MB |
| 4,000 concurrent puts of 1.5 MB with a budget of 1 GiB; only the charge for requests differs | 2,012 MB, 51 CPU-s | 460 MB, 4.4 CPU-s |
| 100 abandoned sorted Ranges over a million keys: the 5 s after their deadline | 32.2 CPU-s; p99 of writes 490 ms | 0.9 CPU-s; 6 ms |
| A paused client with three Ranges of 100 MB | Other large reads fail | They take 0.3 to 0.4 s |
| 300 and 3,000 random requests with a budget of 256 MiB (one member, a predecessor of `test/resources`; 4 and 3 runs) | | 188 to 220, and 221 to 227 MiB |

The common paths, in three alternating runs. The differences are within the spread.

| | Before | After |
|---|---|---|
| 200,000 point reads, CPU-s | 18.1, 18.6, 17.5 | 15.6, 17.6, 18.0 |
| 16 lists of 100,000 keys in pages of 500, one at a time, CPU-s | 15.1, 16.4, 14.3 | 13.7, 16.2, 14.4 |
| The same in pages of 10,000, all at once | 6.7, 7.8, 6.3 | 6.2, 7.8, 7.4 |
| Apply, µs per key in batches of 1 | 11.4, 13.2, 13.1 | 11.9, 12.0, 14.4 |
| In batches of 200 | 9.9, 11.1, 11.5 | 9.2, 9.3, 10.9 |

A sole member with 2 million objects and 4,000 writes/s of storm-mixed had 691 MB before and 675 MB after. Its delivery p99 was 6.9 and 18.9 ms, but the
generator's own lag had grown fivefold in between. Three pairs of simultaneous runs with 200,000 objects gave 24.6, 18.9 and 9.2 ms before, and 27.6, 20.5 and 9.7 ms
after, with equal medians and CPU time within 2%. The later build also has other changes. Whether those 5 to 12% are real needs a quiet host.

## Watchers and deltas

A watcher with a feed of its own takes less than 512 bytes besides its keys, which a test checks against the live heap. The shares already take three quarters
of the budget, so watchers get 1/16 of it from the quarter that they shared with the key index. A refusal cancels only the new watcher: ending its stream
would make clientv3 create all its watchers again, without end.

A delta command counts with the value that it builds, if that exceeds 16 KiB. Its base is not in the command, so bases above 64 KiB get no delta.
Sending those through the limit on expensive writes would have needed a goroutine for each.

## The timeout for memory

`TestForwardedResponsesStayWithinMemoryBudget` passed 32 runs with four copies per processor, and failed 4 of 14 with all on one. One error was the timeout of
a put. The other 22 were this timeout: no read got memory for 7 s, in a test that took 17 times as long as usual. Counting transferred bytes as progress was rejected,
because a client that reads 21 KB/s would then make others wait for hours instead of failing. Progress now [extends the wait up to a limit](bugs/memory-wait-ignored-progress.md).

## Not covered

A client that reads just fast enough can hold a share for long. [Random requests](resource-limits.md) found the other gaps.

## How responses and scans are charged

A response above 16 KiB holds memory from the start of its read until it is sent. That covers Range, Txn, `prev_kv`, History pages, restore plans and lease listings. A small response is at most 1/32 of its share (2 MiB on a large machine), and a medium one 1/8 of its share (64 MiB). A large one may take all of its share. Reads [take turns](../docs/memory.md#fairness) for memory. If none gets any for 7 s, or for 56 s while earlier responses advance, they fail with `too many large responses are in progress`.

A RangeStream holds two chunks of about 1 MiB, and reads up to three more in advance. Those of all streams take at most a quarter of the share for small responses.

A unary response through the JSON gateway counts three times, with 96 bytes more for each key, until its JSON is written. So it is limited to a third of the largest response. A request body above 16 KiB counts three times in the share of requests. A stream converts a response of any size to JSON in parts of 16 KiB; if it fails within one, that line is incomplete and the next has the error. A forwarded watch is passed on in parts, and holds 1 MiB, or 128 KiB during a migration.

A read that scans takes a slot of one of three classes, so it never waits behind much longer ones. Its work is the size of what it loads, plus up to 1 KiB for each version that it loads or skips.

| Work | Example | Slots |
|---|---|---|
| Up to 128 KiB, or a Range of one key | A point read | None needed, up to four running scans for each processor |
| Up to 4 MiB | A page of 500 objects | One for two processors |
| Up to 128 MiB | A page of 10,000 objects | One for two processors |
| More | A sorted Range or a restore plan over a million keys; HashKV | One for four processors |

Work beyond 4 MiB is [background work](../docs/admission.md#background-work). Reads of one class [take turns](../docs/memory.md#fairness), and wait until their deadline. A scan stops when its call is canceled or its deadline passes.
