# Many small writes

## Problem

`heartbeats` sends Node Leases on ten connections. At 150,000/s the write p99 was 0.6 to 0.9 s, and one connection completed
about 20,000/s while five sixths of the host were idle. Each request took `Node.mutex` twice, and its connection's reader loaded
the base, encoded the delta and flushed the proposal: 34 µs in a profile.

## Changes

- **Intake.** Proposals wait in a list with its own mutex, which every input of the Node admits first. At most one proposer waits
  for `Node.mutex`. Refusals are the same, but run on the admitting goroutine. Above 512 proposals or 1 MiB every proposer waits,
  so the memory that admission has not counted is bounded.
- **Batches beside the reader.** The reader decodes and checks a request, and defers the rest until its next read. Eight or more
  calls get a goroutine, unless each processor has a batch. The read buffer moved below TLS, which returns one record at a time.

Five members and the generator on a quiet 32-core machine, mutual TLS, three alternating runs of 2 to 3 s:

| Build | 150,000/s: write p99, ms | Delivery p99, ms | One connection, 45,000/s offered: completed |
|---|--:|--:|--:|
| Before | 786, 623, 451 | 3,932, 3,801, 451 | 18,400, 20,700, 20,600 |
| Intake | 84, 82, 65 | 360, 2,818, 2,425 | 20,300, 16,700, 21,300 |
| And batches | 28, 19, 15 | 31, 21, 17 | All, with a p99 of 11, 9 and 8 ms |

Neither lowers the CPU per write. With a million objects, 150,000/s had a delivery p99 of 59 (with steal time), 19 and 23 ms, and
190,000/s had 94 to 705 ms. One connection held 60,000/s at 17, 33 and 13 ms.

The generator itself took 50 µs per write, a quarter of the host, until requests that are due together shared a socket write. It now takes 28.

## Not done

Responses and callbacks stay on the apply goroutine. At 120,000/s it used 28% of a core in all, so it is not the limit on one host.

## The storm

The storm has 300 connections and gains nothing from either change. It holds 64,000/s (p99 26 to 27 ms in two runs, and 65 ms with
steal time), and misses 80,000/s. There the host is 84% busy: 247 µs per write in the members and 85 in the generator, against the 400 that
32 cores have. No stage is large. A follower spends 16% on rebuilding old values, 14% in system calls, 10% on encoding commands and 9%
on allocation. Three alternating runs of 4 s at 80,000/s, with 200,000 objects:

| Variant, not kept | Delivery p99, ms | CPU of the members, µs |
|---|--:|--:|
| Unchanged | 152, 135, 80 | 249, 246, 247 |
| A goroutine for each 256 keys of a prepared entry | 147, 131, 100 | 249, 244, 245 |
| Eight times the slots in the value caches | 336, 242, 109 | 255, 251, 248 |
| One uncommitted entry, or 4 ms; 64 tasks per socket write | 131, 100, 119 | 249, 246, 244 |
| `GOGC=300`, with twice the memory | 303, 152, 160 | 280, 248, 248 |

## The shorter overload queue

It [returned](overload-tail.md) unchanged. With 60,000 writes/s of `large-cluster` offered, three runs had a write p99 of 983, 836 and 225 ms
without it, and 279, 655 and 61 ms with it. The generator then still changed its mix under overload.
