# Overlapping a page's read with its transfer

This code was [removed later](removed-speed-changes.md).

## Problem

Without [the page prefetch](lists-and-shapes.md#prefetching-pages), a list of 2 million objects took 10.1 to 11.3 s instead of 8.6. Its 4,000 pages are sequential,
so only the latency of one page counts. We did not want to predict requests again.

## Method

A temporary build drew a variant at random for each page, and took timestamps in both processes. All figures are medians in µs per page, of about 800 to 1,300 pages
for each variant. Hosts differ by more than the variants, so compare only within a run.

| Run | Host | Objects | Writes/s |
|---|---|--:|--:|
| A | Idle, 32 cores | 500,000 | 8,000 |
| B | Idle, 32 cores | 2 million | 8,000 |
| C | 32 cores, about 2% steal time | 2 million | 8,000 |
| D | 10 cores of a loaded host | 2 million | 1,000 |

A page in run A, before the pipeline:

| Stage | µs |
|---|--:|
| The request, and the response's first byte | 560 |
| Scan and encoding. The read index, 415, runs meanwhile | 880 |
| Transfer. The generator's verification is 175 of it | 770 |

Two guesses were wrong. The read index is not on the critical path of an idle host. And the socket writes do not spend their time copying: in a profile
they were 7% of a member's CPU time, and the kernel's copy 0.4%. Most of the rest is waking the client, once for each packet of 64 KiB.

## Loading values

One core, variants drawn for each scan, 200,000 objects after 720,000 updates, ns per value:

| Change | Listed value | Event with its previous value | Kept |
|---|--:|--:|---|
| Before | 4,357 | 5,059 | |
| Touch 32 delta chains one level at a time, so that their cache misses overlap (`9b9828d`) | 3,459 | 4,508 | Yes |
| A branch-free loop with fixed lengths for short delta instructions, alone | 4,373 | 5,216 | No |

The other changes were compared in separate runs:

| Change | Its own gain | Kept |
|---|---|---|
| Look in the cache of hot values only for records that can be in it | Events: 5,274 to 4,738 | Yes |
| Stop touching a chain at a hot record | None: 6,362 against 6,356 | No |
| Copy 64 bytes without a temporary on the stack | None: 5,838 against 5,824 | No |
| Parse a delta, touch its sources, then copy (`f3e3b41`) | 8 to 17% slower with a warm dictionary. A member's workers have a cold one: 72 µs per page in run B, but 17 beside the pipeline | No |

Applying deltas is now half of a load. In a member, 62% of that is the first read from the dictionary for each copy.

## The pipeline

A gRPC message starts with its length, so the transfer used to wait for the whole scan. A later page has an explicit revision, and its content cannot change.
Three goroutines now serve it: the handler reads, one waits for the read index, and one computes the length from the records' headers and then sends what has been encoded.

- The header, which must show the revision after the read index, is the last field. Padded varints give it a fixed size.
- If the call fails after its first bytes, an unknown field completes the message and the status follows. A truncated message would hide that status from the client.
- A read that must wait for memory starts again, and skips the keys that were sent.
- Proxies, compressed responses, first pages and responses of the large class keep the sequential path.

| Step | Run | Before | After | Kept |
|---|---|--:|--:|---|
| The reading goroutine writes parts of 120 KiB; sizes from a scan of keys | A | 2,208 | 2,076 | No: the size was known only after 700 µs |
| The same, with a new goroutine for each write | A | 2,208 | 2,128 | No |
| Sizes from two cache lines of each record, without its checksum | B | 2,270 | 2,076 | Yes: the size is known after 350 to 520 µs. The read still verifies every record |
| The goroutine that computed the size also writes (`af793ac`) | C | 2,539 | 2,388 | Yes |
| The handler computes the size and writes, and a new goroutine reads | C | 2,388 | 2,382 | No |
| Four workers instead of six | C; D | 2,388; 2,636 | 2,344; 2,577 | Yes |
| Parts from 48 instead of 128 KiB | D | 2,639 | 2,577 | Yes |
| Writes of 176 instead of 192 KiB, whose frame headers had taken a fourth packet | D | 2,641 | 2,577 | Yes |
| A part skips the first write of 64 KiB | D | 2,577 | 2,548 | No: within the noise |
| The sender spins for 150 µs before it blocks | D | 2,577 | 2,693 | No |
| The handler ends the page without waiting for the sender (`6d84f4d`) | D | | | Yes. From the read's end to the handler's: 620 to 225, in separate runs. The page's time did not change measurably |
| **All that were kept** | D | 2,891 | 2,577 | |
| The same through clientv3 | D | 4,413 | 4,036 | |

## What remains of `19c9288`

| Part | Run A, without and with it | Kept |
|---|---|---|
| Large writes | 2,349 and 2,208 | Yes |
| Chunks of the arena for each worker | 2,262 and 2,208. Beside the pipeline, in run B, 2,074 and 2,059 | No |

## Result

The mean page times, multiplied by 4,000, give 9.5 s without a pipeline and 8.4 s for the best variant in run B, and 10.6 and 9.5 s in run C. In run D, which had
the final code, they give 12.2 and 10.7 s. No whole list was timed with the final code on an idle host.

clientv3 stays far from 10 s: 3.6 to 3.7 ms a page in run A, against 3.8 to 4.0. It [unmarshals](lists-and-shapes.md#prefetching-pages) only after the last byte.
The remaining time of a page is mostly thread wake-ups in the virtual machine. A real link, on which the transfer should also hide the read index, was not measured.
