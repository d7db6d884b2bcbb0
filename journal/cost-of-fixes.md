# The cost of the fixes

Several fixes touch every write or watch: votes and clocks in heartbeats, a context for each proposal, charges for memory, and barriers in proxies. Both builds ran alternately on an otherwise idle 32-core AMD EPYC virtual machine, with five members and steps of 15 s. Every run was verified, and had no error.

| Run | `b848b8a` | With the fixes |
|---|---|---|
| Delivery p99 at 8,000 writes/s, ms | 7.4, 5.0, 4.9 | 5.2, 4.9, 4.6 |
| At 40,000 writes/s | 17.9, 12.5, 14.3 | 13.3, 12.0, 14.3 |
| CPU per write of a member at 8,000/s, µs | 246, 236, 235 | 244, 234, 239 |
| Through ten proxies, with 200,000 objects: delivery p99, ms | 8.7, 9.0, 7.0 | 7.9, 7.0, 6.5 |
| The same: CPU per write of a member, µs | 262, 291, 252 | 236, 243, 241 |

The direct runs used `067371d`, and those through proxies `7073b65`. The first direct run of `b848b8a`, and its second through proxies, lost the most time to the host. No cost is visible in the steady storm.

The direct runs were repeated in the same way at `390f78f`, after the fixes of cluster version 4. Again no cost exceeds the spread between runs.

| Run | `b848b8a` | `390f78f` |
|---|---|---|
| Delivery p99 at 8,000 writes/s, ms | 6.9, 5.2, 4.4 | 5.4, 4.9, 4.6 |
| At 40,000 writes/s | 21.5, 13.8, 27.1 | 14.1, 20.0, 12.0 |
| CPU per write of a member at 8,000/s, µs | 243, 242, 227 | 246, 238, 236 |

They were repeated once more at `2f96558`, where a large group of the log takes two writes. The host withheld 250 to 640 CPU seconds from five of the six runs, so the manual keeps the figures above. A write may cost about 3% more CPU time.

| Run | `b848b8a` | `2f96558` |
|---|---|---|
| Delivery p99 at 8,000 writes/s, ms | 15.4, 6.5, 5.8 | 6.1, 6.1, 5.4 |
| At 40,000 writes/s | 950 (with 15,802 errors), 51.2, 15.6 | 42.0, 50.2, 13.1 |
| CPU per write of a member at 8,000/s, µs | 220, 236, 238 | 241, 246, 243 |

At `177960e`, after the fixes for lagging proxies, the three pairs agree again. The host withheld 250 and 113 CPU seconds from the first pair, storms through ten proxies included, which were verified too.

| Run | `b848b8a` | `177960e` |
|---|---|---|
| Delivery p99 at 8,000 writes/s, ms | 9.0, 5.6, 4.2 | 6.1, 4.7, 4.4 |
| At 40,000 writes/s | 31.2, 14.6, 13.3 | 20.5, 13.3, 12.8 |

At `295903d`, after the fixes for stale clocks and queued barriers, the host withheld 379 CPU seconds from the first run of `b848b8a`. Every event was verified.

| Run | `b848b8a` | `295903d` |
|---|---|---|
| Delivery p99 at 8,000 writes/s, ms | 10.2, 5.6, 6.7 | 6.4, 4.5, 4.7 |
| At 40,000 writes/s | 34.8, 13.6, 13.6 | 16.1, 14.8, 12.3 |

The manual's figures are those at `ff57cfa`, after the last change to the store. The host withheld at most 49 CPU seconds from a run, and every event was verified.

| Run | `b848b8a` | `ff57cfa` |
|---|---|---|
| Delivery p99 at 8,000 writes/s, ms | 6.4, 5.2, 5.2 | 5.0, 5.1, 4.9 |
| At 40,000 writes/s | 21.5, 14.8, 13.6 | 14.1, 13.8, 14.1 |
| CPU per write of a member at 8,000/s, µs | 249, 248, 247 | 237, 245, 238 |
| Through ten proxies: delivery p99, ms | 6.8, 7.6, 6.4 | 7.0, 6.9, 6.1 |

An attempt at `9283df6` lost 560 to 1,870 CPU seconds in each run, and shows only that its events were right. Its p99 at 8,000 writes/s was 6.9, 270 and 6.0 ms, against 12.5, 47 and 13.6 ms.

These runs say nothing about the costs that arise elsewhere: the hourly erasure, elections, a write through an idle proxy, and a migration. The file of each bug states its own.

## The fixes for cluster version 6

Three alternating runs on a quiet 32-core machine, with five members and one generator for both builds. Every event was verified. The host withheld 128 CPU seconds from the first run
of `cab6a331`, which refused 15,172 writes at 64,000/s, and at most 3 from any other.

```sh
revbench run storm --server revstore --rate 8000,40000,64000 --duration 8s,8s,6s
revbench run storm-encrypted --server revstore --objects 200000 --rate 8000 --duration 8s
```

| Run | `cab6a331` | `ecc9fef9` |
|---|---|---|
| Delivery p99 at 8,000 writes/s, ms | 11.5, 4.1, 4.5 | 5.5, 4.5, 4.7 |
| At 40,000 writes/s | 30.2, 11.0, 12.3 | 12.5, 11.0, 10.8 |
| At 64,000 writes/s | 193, 27.1, 37.9 | 34.8, 33.8, 23.0 |
| Encrypted, at 8,000 writes/s | 6.1, 4.6, 4.6 | 5.0, 5.0, 5.2 |
| CPU per write of a member at 8,000/s, µs | 253, 237, 243 | 246, 242, 236 |
| The same, encrypted | 322, 295, 299 | 296, 306, 307 |

The plain storm shows no cost. The encrypted one may cost 0.4 ms and 2% of CPU against the two undisturbed runs, which is within the range of all three.

Not timed: the archiver, whose reads now reserve memory; waiting Lock calls; rewind plans; expiry; and clients beside a slow member, which [are no longer shed](bugs/shedding-stalls-http2-balancer.md).
