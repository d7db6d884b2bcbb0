# A follower that fell behind once never returned (fixed)

**Found by** independent model testers (overload; capacity). Rows LI1 and K58.

**How it showed.** With syncs of 10 ms and 16 MB/s, a follower that paused for a second went from 350 to 6,300 entries behind in 40 s, and the next failure stopped writes for 31 s. A member whose storage took over 10 s to open installed a snapshot every 14 s. A follower 3 s behind needed a snapshot after each change of leader.

**Causes.** A catch-up sent two messages for each acknowledgement, and a follower sends one for each sync. A member answers no heartbeat during an installation, so the leader dropped its log after 10 s. Only the leader kept log for others.

**Fix.**

- Two messages are sent for each acknowledged *message*, up to the window that a current follower has. So a catch-up is at least as fast as following.
- Raft takes over once everything is sent. It used to wait for a backlog below 1 MiB, which a distant follower under load never has. The appends that are still in flight are dropped from Raft's output, so none is sent twice.
- A member announces its installation every second, and counts as running.
- The leader announces the first index that a running follower needs, and every member keeps its log from there. That does not delay an erasure on followers.

| Reproduction | Before | After |
|---|---|---|
| Entries behind, 40 s after the pause | 6,300 | 0 |
| Writes stop when the other follower is killed | 31 s | 0.0 s |
| Snapshots, with 16 million keys | 8 in 2 minutes, never ready | 1, ready after 34 s |

**What failed.** Sending the whole doubled amount while handling the acknowledgement broke `TestScenarioLaggingFollowerReceivesFewLargeEntriesInBursts`, rightly: it held the mutex for up to 8 MiB. All but two messages now pass through the log reader.

**Rejected.** Pinning the log for any member that is heard: one that cannot be reached, or is full, would then hold it too.

**Cost.** A catch-up takes more of the leader's link for a shorter time. While a member lags, all members keep up to 4 GiB of log, within their free space.

**Remains.** A load that saturates a member's apply keeps it behind; no design changes that. A restart that outlasts 128 MiB of writes still needs one snapshot.

**Tests.** `TestScenarioBacklogShrinksAfterPause`, `TestScenarioSlowInstallationNeedsOneSnapshot`, `TestScenarioLaggingFollowerNeedsNoSnapshotFromNewLeader`, `TestWindowDoublesInEachRoundTrip`.
