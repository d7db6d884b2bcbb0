# Pacing streams that merge few events

## The problem

The [send limiter](watch-fan-out.md) allowed 12,500 sends a second, only a quarter more than a member makes in the storm. After a leader kill, one member held about 200 streams, and the delivery p99 rose from 4.7 ms to a flat 12 ms. A cluster of three members was in that state all the time.

The limiter raises its delay until the rate of sends fits. A stream of one resource gets an event every 12 ms, so even the longest delay of 10 ms merges few of them. The limiter went to that bound and saved almost nothing.

## Options

| Option | Result |
|---|---|
| A higher limit for all sends | Also halves the coalescing of a broadcast, where it saves CPU. Not measured. |
| A limit that follows the scheduling latency | Built and removed; see [watch-fan-out.md](watch-fan-out.md). |
| Charge less for a stream that had to wait for its event | By calculation it has two stable states at 40,000 writes/s, with and without delay. |
| **Charge 30 µs instead of 80 for a send of one event** | Chosen. Streams that merge well are limited as before. |

Two alternating runs each, 50,000 objects, steps of 3 s. Delivery p50 / p99 in ms:

| Load | Before | After | CPU per write, before and after, µs |
|---|---|---|---|
| storm, 8,000/s, three members | 3.5 / 8.7, 3.6 / 8.7 | 2.2 / 6.5, 2.3 / 7.7 | 440, 436 |
| storm, 8,000/s | 2.8 / 7.0, 2.6 / 7.2 | 2.5 / 6.3, 2.7 / 7.3 | 390, 386 |
| storm, 16,000/s | 5.2 / 12.8, 4.9 / 11.0 | 3.3 / 10.5, 3.1 / 10.5 | 252, 239 |
| storm, 24,000/s | 7.0 / 14.8, 7.4 / 15.4 | 3.8 / 12.5, 4.5 / 16.9 | 186, 182 |
| storm, 40,000/s | 17.9 / 72, 25.1 / 76 | 16.1 / 54, 17.4 / 74 | 112, 113 |
| broadcast, 6,000/s | 7.3 / 20, 8.1 / 23 | 7.0 / 19, 7.6 / 24 | 595, 598 |

We expected to pay in CPU, and did not. A delayed send needs a timer and one more wake-up, which may cost as much as the few sends that it saves.
