# Many watched ranges stalled a proxy, also after their watchers had ended

**Found by** an independent model tester (clients).

**How it showed.** After 40,000 short watches of distinct prefixes, or beside 40,000 open watchers, an idle proxy used over a core and delayed other watchers' events by 100 to 200 ms. With prefixes of 16 KiB, it took 850 MiB of a budget of 256 MiB.

**Cause.** Every watched range was kept for five minutes, without a limit, although only a range with a copy gains from that. Every 100 ms, the plan of loads sorted all ranges and compared each with every copy, under the mutex that events need.

**Fix.** A range without a watcher is kept only if it has a copy, or is among the newest 1,024 that could have one. The release of a range enforces a limit too, because a long load delays the next plan. The interval between plans grows with the number of ranges, and the comparison is a binary search. Planning only after a change was rejected: one client with short watches would defeat it.

**Cost.** Beyond 2,048 ranges, a copy starts and ends up to 100 µs per range later. Each plan still delays events, by about 60 ms with 40,000 ranges.

**Tests.** `TestRangesOfEndedWatchersAreLimited`, `TestLongRangesOfEndedWatchersAreFreedWithoutPlan` and `TestManyWatchedRangesArePlannedLessOften` in `internal/mirror`.
