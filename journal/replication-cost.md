# What replication costs

## The problem

The busiest member spent 865 µs of CPU per write at 2,000 writes/s and 330 µs at 8,000, against targets of 300 and 110 µs with a p99 of 3 ms.
These targets are missed. This entry says why, for the part from a proposal to its commit.

## The roofline

On the test machine, a 32-core virtual one, the instructions hardly matter. Waking a Go thread from `epoll` costs 38 µs of CPU, a log write
with its sync at least 110 µs, and a loopback write about 15 µs. With five members:

| | System calls | Wake-ups, without the disk's two | Of those, hand-offs | Packets | Least CPU, µs |
|---|--:|--:|--:|--:|--:|
| Leader, per entry: 4 appends, 4 acknowledgements, 4 commit notices, the log | 14 | 6 | 2 | 12 | 460 |
| Leader, per forward | 1 | 1 | 0 | 1 | 38 |
| Follower, per entry | 5 | 4 | 2 | 3 | 280 |

The leader copies a write's 300 bytes 11 times in user space and allocates them 3 times, which is below 1 µs.

| Writes/s | Syncs/s | Floor on the leader, µs per write | In a profile, with all of Go's scheduler | System calls, context switches per write on a mean member, clients included |
|--:|--:|--:|--:|---|
| 2,000 | 1,330 | 335 | 580 of 800 | 17.7, 7.0 |
| 8,000 | 1,700 | 128 | 156 of 270 | 6.5, 1.8 |
| 80,000 | 1,700, assumed | 13 | Not measured | |

So as long as an entry is created as soon as the pipeline has room, replication alone exceeds the two lower targets. Only fewer entries can
meet them, and that adds latency. At 80,000 writes/s replication is a small part.

Nor does the pipeline cap the throughput across machines. An entry grows to 256 KiB, and 16 full ones can be uncommitted: 1 GB/s at a commit
latency of 4 ms, where 80,000 writes/s need 24 MB/s. That is computed, not measured.

## Each change by itself

`revbench run storm` on an idle host, with 20,000 or 50,000 objects and steps of 2 s. A throwaway build selected the variant from the environment, in
three alternating rounds. A cell has the medians of the delivery p50 and p99 in ms and of the busiest member's µs per write. Hosts differed, so compare only within a series.

| Series | Variant | 2,000/s | 8,000/s | 50,000/s | Kept |
|--:|---|---|---|---|---|
| 1 | A writer goroutine per peer | 1.9, 3.5, 656 | 2.6, 4.9, 224 | 6.3, 18, 75 | |
| | **The caller writes to the sockets** (715e3d8); the base of all rows below | 1.7, 3.2, 608 | 2.2, 4.4, 218 | 5.8, 22, 77 | Yes |
| | A second uncommitted entry only after 1 ms | 2.0, 3.1, 559 | 2.5, 4.4, 210 | 5.9, 26, 75 | No |
| | That, and forwards wait for the follower's sync | 2.0, 3.6, 550 | 2.5, 4.6, 192 | 6.1, 18, 73 | No |
| | A goroutine that holds a processor, so that Go's `sysmon` backs off | 1.6, 3.0, 543 | 2.2, 4.2, 212 | 5.9, 21, 76 | No |
| | A timer slack of 1 ms for `sysmon`'s thread | 1.6, 2.9, 553 | 2.2, 4.5, 211 | 5.9, 20, 76 | No |
| 2 | The base (six runs) | 2.2, 3.9, 665 | 3.0, 6.3, 243 | | |
| | Acknowledgements of committed entries wait for the next message (38eac4e; six runs); also in the rows below | 2.3, 3.9, 665 | 2.9, 5.7, 237 | | No |
| | Forwards wait while the pipeline is full (like 67c8f7f) | 2.2, 4.1, 653 | 2.8, 5.6, 228 | | No |
| | One entry per 4 ms | 4.4, 6.9, 333 | 5.0, 7.8, 170 | | No |

The first round of series 1 had steal time, and a p99 of up to 320 ms at 50,000 writes/s, the highest with writer goroutines.

- **Direct writes** take a hand-off from each of four hops. The socket below TLS keeps what the kernel does not accept, so one path serves both. At 50,000
  writes/s they cost 2 µs, and their p99 was higher in the two undisturbed rounds.
- **Fewer entries** trade a tenth of the CPU for 0.3 ms of every write, and gain little near the capacity. Even 4 ms entries miss both targets.
- **Pacing forwards by the pipeline** was to replace the threshold of 24 pending writes. Two simulation scenarios then exceeded their message limit,
  because a burst that meets an empty pipeline went out as one message per write.
- **`sysmon`** polls every 20 µs throughout a sync. Both remedies work, but the first keeps an idle member awake and the second needs `CAP_SYS_NICE`.

Five processes that each wrote and synced every 2 ms, on a busy host, two runs. The timer's 38 µs are included:

| Method | CPU per sync, µs | Median, µs | Verdict |
|---|---|---|---|
| `pwrite` and `fdatasync` | 307, 318 | 550, 567 | Kept |
| `O_DIRECT` with `O_DSYNC` | 310, 322 | 574, 511 | No gain |
| The first, hidden from Go's runtime | 140, 160 | 576, 538 | A stalled disk would block the next garbage collection, and so the member |
| Linux AIO, hidden likewise | 109, 105 | 537, 475 | `io_submit` can block too, and some work only moves to a kernel thread |

One connection for both directions was not built. The TCP acknowledgements that it would save were 0.1% of the leader's profile on loopback; their cost in a tunnel was not measured.
Queueing a proxy's batch as one forward, and two fewer allocations per read, were kept without a timing.

## An idle member

Two clusters side by side, three samples of 4 s, per member. The builds of the two rows differ in other changes.

| Change | CPU, ms/s | Context switches/s |
|---|---|---|
| Ticks every 50 ms and at deadlines, instead of every 10 ms | 69 to 54 | 1,820 to 1,300 |
| All keepalives at the same instant, and no empty ticks of the supervisor | 60 to 41 | 1,350 to 800 |

Two thirds of the rest is `sysmon` and the scheduler.
