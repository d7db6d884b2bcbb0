# Deleted values stayed on disk after they had left the window

**Found by** an independent model tester (disk).

**How it showed.** A deleted Secret was still in a log file and in a dictionary, in plain text, after its revision read as compacted. It was still in the dictionary 700 MB of writes later.

**Cause.** Expiry reclaims space and erases nothing on a schedule:

| Place | Why the value stayed |
|---|---|
| Dictionary | It lives as long as any record uses it |
| Packed files, a small active file | Up to 20% of dead records are tolerated, and a file below 1 MiB is not sealed |
| Raft log | It is truncated by size |
| An idle store | The last revision's events keep their previous values |
| A proxy's copy | It uses the same engine |

**Fix.** From cluster version 3, members run the erasure of a purge on what has already expired: at each hour of the cluster's clock, and when the window stops because no write has come for its whole length. The trigger is in the state machine, so members still seal their files at the same records. They also erase the log, but a leader first sends it to followers that are catching up. A proxy erases its copies hourly.

**Cost.**

- Each erasure rewrites the live data, because it replaces the dictionaries. With a very short window and rarer writes, that happens [every 10 minutes](idle-erasures-starve-purge.md). A build with an interval of 15 s ran `revbench run storm` on three members, with 200,000 objects, 3,000 writes/s and a window of 10 s. It verified every event, and took 420 µs of CPU per write against 268, or about 7 s per erasure. That is one pair of runs on an overloaded host, and says nothing of latency or of the full size.
- A member that is down during an erasure returns by a snapshot.
- If the last revision deleted keys, and has been the only one in the window at an hourly erasure, a watch from exactly that revision gets the compacted error. Keeping it watchable would keep the values.
- A value that the last revision of an idle store overwrote stays until the next write has left the window, so that a watch from a live key's revision still works.

**Tests.** `TestDeletedValueIsErasedAfterTheWindow` in internal/mvcc, `TestScenarioExpiryErasesLogOnceNoFollowerNeedsIt` in internal/simulation, and `TestMirrorErasesExpiredValues` in internal/mirror. The simulation never runs for an hour, so it was run once with an interval of 2 s, and passed 1,000 seeds.

**Rejected.** An erasure once per window would repeat without pause under load with a window of seconds. The proxy's test first passed without the fix: ordinary expiry removes a value that dies in the file in which it was written.
