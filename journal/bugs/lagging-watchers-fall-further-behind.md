# Lagging watchers fell further behind: many on one stream, or on a distant proxy

Found by an independent model tester, three times (LI7).

## Symptom

At 8,000 writes/s of 2 KB:

| Case | Before | After, one run each on a saturated host |
|---|---|---|
| 30,000 watchers on one stream, after a pause of 12 s | From 96,000 to 480,000 events behind in 60 s | From 99,749 to 0 in 30 s |
| 100 watchers on one stream of a proxy 20 ms away | 120 to 420 events/s | 14,000 events/s, current after 20 s (at a raised priority) |
| The same on 100 streams, without a copy | 5,500 events/s | From 122,000 to 7,000 behind in 10 s, then 6,000 to 17,000 (at a raised priority) |
| That proxy's load of a busy range | No copy after 120 s | A copy after 51 s |

## Cause

A fixed amount of work for each turn or round trip. A stream has one read at a time, for one watcher. A read on a proxy held one of `GOMAXPROCS/2` slots during
its round trip. A load read one page for each round trip.

## Fix

- Once a watcher waits for its turn during 32,768 revisions, or is 4,096 short of 1.5 times the write rate, the stream's watchers with a similar lag form a group. One read
  serves all of them through an interval tree, until it reaches the hub. A member leaves at a revision that is too large or hidden, and all leave after an
  error, so the existing code reports every special case.
- On a proxy, memory bounds the reads that wait for the server, and processors bound only those of copies. The reads of one range keep the old bound, because only reads that wait are shared.
- A load reads ahead. A lone scan gets 6 MiB in 24 pages, not 2 MiB in 8, with which the second case reached only 11,000 events/s.

| Option | Why not |
|---|---|
| A watcher keeps its turn until it is current | The others starve, and a distant proxy still has one page for each round trip |
| Always read for all lagging watchers | Twenty quiet ranges would scan the whole history between them, and streams would no longer share reads |
| Let watchers join a running group | One that starts earlier rewinds the cursor, so a steady flow of new watchers starves it. They take every second turn, and form the next group |

**What failed.** The first version let a member that had left at a large revision form the next group at once, for ever. The model test found that. A single
watcher now has a turn between two groups. And at normal priority, with a load average of 150 on 32 cores, the second case still diverged (3,400 events/s): each read took 100 ms.

**Open.** A proxy's backlog on its subscription still delays its new watches. A large revision still takes one round trip for each part.

## Test

In internal/watch: `TestManyLaggingWatchersOfOneStreamGainOnTheWrites`, `TestRemoteReadsOverlapOnlyForDifferentRanges`, and `TestStreamsMatchModel`, which forms groups.
`TestLoadReadsTheChangesSinceItsScanAhead` in internal/mirror.
