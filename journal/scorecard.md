# Scorecard

Each target with its runs. A target counts as met only if every run meets it. All runs are verified. "Old" is `a0e6e88`, whose own figures are in
[two](first-release-one-host.md) [entries](first-release-across-machines.md). [Performance](../docs/performance.md) has the method. Latencies are delivery p99s in ms, unless stated.

The steps are short, and fixes landed between the runs, so no build has every figure.

## Across machines

`46afbf7`. The four storm rows alternated three times on the same 305 machines, with all three clusters running throughout. etcd had a tenth of the objects.

| Writes/s | Proxies | Direct, gzip | Old | etcd 3.7.4 |
|--:|---|---|---|---|
| 3,000 | | | | 27, 35, 27 |
| 4,000 | | | 29, 31, 19 | 35, 66, 31 |
| 6,000 | | | | 483, 88, 80 |
| 8,000 | 21, 21, 24 | 107, 29, 25 | 92, 47, 34 | |
| 12,000 | | 42, 35, 36 | 1,770, 1,409, 737 | |
| 16,000 | not run, 28, 25 | 74, 46, 41 | | |
| 20,000 | | 295, 115, 45 | | |
| 24,000 | 53, 61, 32 | | | |
| 32,000 | 59, 61, 48 | | | |
| 40,000 | 143, 78, 68 | | | |
| 48,000 | 184, 117, 139 | | | |

| # | Target | Result | Figure |
|---|---|---|---|
| T14 | An eighth of the raw bytes with deltas; a third with gzip | Met | Trace: 215 to 228 of 4,190 bytes. gzip on an emulated link: 1,692 of 5,874 |
| T15 | One 8-core machine: 8,000/s for 10 minutes at 50 ms | **Missed** | 53 and 59, with 100 client machines; 39 in a run of one minute. Old: 7 to 10 s |
| T16 | 25 ms at 8,000/s | Met | 21, 21, 24; 24 over 90 s. With clientv3, 25.6 |
| | 40,000/s through proxies | **Missed** | Highest step held: 8,000, 16,000, 32,000 |
| | 16,000/s directly | **Missed** in one run | 74, 46, 41 |
| | Ten times etcd | **Missed** | etcd held 4,000, 3,000, 4,000. The ratios are 2 (no step between 8,000 and 24,000), 5.3 and 8 |
| T17 | Broadcast at 8,000/s in 100 ms | **Missed** in one run | 221, 63, 60 through proxies, with 200,000 objects. Go cache: 164 |
| T19 | A proxy for one resource: 64 MB, 5% of a core | Memory met; CPU at the median only | 25 MB (highest 35); 4.5% (highest 12%) |
| | For everything: 1 GB, half a core | Memory met; CPU **missed** | 490 MB; 0.70, 0.77, 0.67 cores |
| | Adds 1 ms; streams continue in 2 s | Met on one host | 0.58 to 0.64 ms; 1.04 s after a pause. `6906a79`, 200,000 objects |
| T24 | 10 million objects at 80,000/s in 100 ms | **Missed** | 49 s, in a step of 30 s with 100 client machines. 78,000 writes/s completed. A run of 5 minutes, with [all proxies on two members](proxy.md#returning-to-a-preferred-member), completed 55,000 |

### What limits them

- **T15.** The machine is 77% busy. System calls take 27% of the members' time and scheduling 13%, and the tunnel takes 0.55 cores. Spreading the proxies over five members instead of two did not help.
- **T16.** At 48,000/s the members are 40 to 60% idle. The median write takes 12 ms at 8,000/s and 24 to 30 ms at 40,000/s, because round trips through the tunnels grow with the load. [A shorter pipeline helped, and fewer packets did not](latency-across-machines.md#the-pipeline-again-with-proxies).
- **T17.** The busiest one-core client is 80 to 85% busy, and some have up to 31% steal time.
- **T19, T24.** A proxy for everything spends 43% of its time loading previous values. With 10 million objects it lags from 20,000/s on. Its member then serves it from storage under the background share, where it falls further behind. `940a11f` exempts such a stream from the share, but has not run at this size.

## One host

Old and new alternated three times, unless fewer figures are given. Steal time was mostly below 4%; it reached 21% in old's first storm run, and 12% in the step that ended new's third.

| # | Target | Result | New | Old | Build |
|---|---|---|---|---|---|
| T1 | 10 ms at 8,000/s | Met; the ratio to etcd was not rerun at full size | 7.2, 4.5, 5.9 | 8.7, 4.6, 4.5 | `4bc6487` |
| T2 | Capacity 40,000/s | The same | 64,000 (51 ms at 56,000), 64,000, 48,000 | 40,000, 48,000, 48,000 | `4bc6487` |
| T3 | Mixed and encrypted, 20 ms | Met; encrypted with 200,000 objects | 7.0; 7.4 | | `8fad864`; `6103c6b` |
| T4 | Broadcast through the etcd API | No worse; etcd not rerun | At 11,000/s: 143, 40, 39 | 287, 78, 48 | `6906a79` |
| | `WatchBatches`, 100 ms | **Regressed** | 1,278, 786, 606 | 33, 33 | `6906a79` |
| T5 | One watcher in 5 s | Met | 4.4, 4.4 s | 4.1 s | `6103c6b` |
| | 500 stalled: write p99 doubled at most | Met | 1.4, 1.3 times | 1.4 | `6103c6b` |
| | 50 lagging: the same | **Regressed** | 2.6, 2.4 times | 1.3 | `6103c6b` |
| T6 | Disk with a full window | Not rerun | | | |
| T7 | 1 GB of memory | Met with accelerated history | 839 to 852 MB; 1,397 MB in one overload at `90a58aa` | 861 MB | `8fad864` |
| T8 | Late in 15 s; empty in 30 s | Times met, with 1 million missed writes; write p99 **missed** | 2.8 s, 2.07 times; 4.9 s, 1.4 times | | `6103c6b` |
| T9 | Restart in 3 s | Met | 1.7 to 2.6 s | 1.9 to 2.5 s | `90a58aa` |
| T10 | Stall after a kill; pause; stop | Met | 81 to 111; 405 to 445; 2 to 4 | 85 to 94; 412 to 418; 2 to 4 | `90a58aa` |
| | No needless election | **Open** | One election in a minute of overload, [cause unknown](admission.md). None in three later overloads | Not run for a minute | `90a58aa` |
| T11 | List in 10 s | **Regressed** | 10.2 to 11.3 s | 8.6, 8.9 s | `90a58aa` |
| T12 | History; read; restore; 10,000 keys | Met | At most 5.3; 5.4; 7.2 ms; 0.19 s | 8.5; 5.0; 8.1 ms; 0.20 s | `90a58aa` |
| T18 | 500 streams resume in 10 s, write p99 doubled at most | **Missed** | 10.6, 10.2 s; 3.4, 2.5 times | 10.2 s; 5.4 times | `6103c6b` |
| | 50 delta streams in 30 s | **Missed** | Not current after 20 s at a fifth of the size, where the generator saturates | | `940a11f` |
| T20 | 300, 110, 45 µs | **Missed** | 644 to 656; 239 to 251; 62 to 79 | 698 to 722; 274 to 275; 85 to 91 | `4bc6487` |
| | With clientv3 and TLS, at 8,000/s | | 204, 228, 237 | 300, 307, 307 | `6906a79` |
| T21 | 80,000/s, twice old's; 3 ms | **Missed** | 1.6, 1.3, 1.0 times; see T1 and T2 | | `4bc6487` |
| T22 | A burst in 25 ms | **Missed** in one run, 4 s after the preload | 76, 17, 12 | 168, 19, 22 | `90a58aa` |
| | Overload: 90% completes; write p99 250 ms | Rate met; p99 **missed** | 77,000 to 86,000/s; 524, 3,670, 401 | 49,000 to 56,000/s; 1,311 to 1,638 | `90a58aa` |
| | The same, with enough readers in the generator | p99 **missed** | 287, 229, 250; delivery 2.2 to 9.2 s | 1,638; delivery 1.6 s | `8fad864` |
| T23 | Kill at capacity, 150 ms | **Missed** in one run | 139, 147, 156 at 56,000/s | 143, 129, 131 at 40,000/s | `90a58aa` |

### What limits them

- **T4.** The fixed-token block format is gone, and one process now decodes Zstandard for 500 streams, [a cost that was predicted](watch-batches.md). The members use less CPU than before. Decoding takes half of the generator's CPU.
- **T5.** The likely cause is that lagging watchers may now always read 1.5 times the write rate, without which they [might never become current](admission.md). One exempt read at a time has not been tried.
- **T11.** The page prefetch was removed. [A page's profile](lists-and-shapes.md) has what remains. `19c9288` gained 12% per page in a small run, and nothing at full size.
- **T18.** Replay spends 59% of its time loading events.
- **T20, T21.** The host is 80% busy where either version saturates, and the generator takes 6.5 cores. The entries on [replication](replication-cost.md), [apply](apply-pipeline.md) and [the gRPC server](grpc-server.md) have the profiles and each change's gain.
