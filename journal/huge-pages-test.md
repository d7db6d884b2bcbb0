# Independent test of huge pages and prefetches

A model tester tried [the changes](cache-misses.md) at `fdd4d05e` against `6b4f00e`, on a busy 32-core host whose huge pages are in mode `madvise`. It found [one bug](bugs/start-under-mapping-limit.md) and one limit, and no wrong answer.

## Memory and start

Memory is anonymous, in MiB, unless noted. The idle rows have three alternating runs, and the others one.

| | `6b4f00e` | `fdd4d05e` |
|---|--:|--:|
| Idle member | 7 | 11 to 13 |
| Idle proxy | 6 to 7 | 11 to 13 |
| A member's start, ms | 181 to 212 | 210 to 244 |
| A proxy's start, ms | 54 to 63 | 66 to 98 |
| Proxy for 20,000 objects at 800 writes/s, without its load | 31 to 39 | 37 to 43 |
| Member with 200,000 objects at 4,000 writes/s, peak with mapped files | 570 | 569 |
| That member just after the load, 2 minutes later, and 3 minutes later | 323, 323, 252 | 329, 419, 318 |
| Its proxy at those times | 173, 140, 112 | 145, 146, 167 |

**Freed memory becomes resident again.** The runtime returns pages of 4 KiB, and `khugepaged` by default collapses each advised range of 2 MiB that has one left. The idle member grew by 1 MiB/s while the runtime held a constant 332 MiB. The advised range bounds this, at 23% of the budget or 2 GiB. In the small proxy, collapsing every such range would give 32 MiB of huge pages. Withdrawing the advice when the heap shrinks might fix it, but needs new timings of a storm that follows an idle period, and was not built.

## Damage

Three members, one with a budget of 256 MiB, ran storm-mixed at 3,000 writes/s for 110 s with a window of 10 s. One at a time had its segments truncated (twice), overwritten at random (twice) or zeroed (once), or its dictionary truncated (once). Each damage of segments led to a repair. No process crashed; 18 calls failed with `server stopped`; 2,014,859 events and 34 lists were verified, and the hashes agreed.

A review of the prefetches found no access out of range. `FuzzApply`, which covers `PrefetchSources`, passed a million inputs. The programs build for linux/arm64, darwin/arm64 and darwin/amd64.

## Not tried

Running on arm64 or macOS; strict overcommit; a cgroup's limit; a fragmented machine; purges under load; T7 and T19 at full size.
