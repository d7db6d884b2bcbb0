# Fixed amounts for each sync or round trip, and fixed timeouts

Our machines sync in 0.2 ms and have no distance between them, which hid [one](bugs/follower-never-catches-up.md) [kind](bugs/expiry-falls-behind.md) of bug. The rule: a background rate follows its backlog, and a timeout counts time without progress. This is every such constant in replication, snapshots, expiry, erasure and checkpoints. The limits are computed for syncs of 20 ms and round trips of 40 ms, not measured; the brief's encrypted storm writes 16 MB/s.

## Amounts

| Work | Amount | Limit | State |
|---|---|---|---|
| Catch-up | 2 × 64 KiB for each acknowledgement | 2 MB/s | **Fixed:** doubles up to the window |
| End of a catch-up | Backlog below 1 MiB | Never, above 13 MB/s | **Fixed:** ends when all is sent |
| Entries in flight to a follower | 8 MiB | 100 MB/s | Stays. It also bounds following, and the follower's memory |
| Backlog over one connection | One stream | 110 MB/s, measured | **Fixed:** [pulled from several members](catch-up-at-peak.md), with 32 MiB in flight |
| Uncommitted entries | 16 × 256 KiB | 50 MB/s | Stays. It slows the writers, so no backlog grows |
| Log writes | All queued entries for each sync | None | |
| Log reads | 64 KiB for a follower, 1 MiB for apply | The kernel reads ahead | Stays |
| Preallocation of the log | 256 KiB for each sync | 13 MB/s | Stays. The active file grows meanwhile, and at 64 MiB the syncs are skipped |
| Flush of storage | 2 MiB for each sync | 50 MB/s beside a job | **Fixed:** eight of the steps below |
| Expiry, rewrites, erasure, index file | 256 KiB or 2,048 records for each two syncs | 6 MB/s | **Fixed:** grows with the latency and the backlog, up to 200 MB/s |
| Growth of the pacer | 0.8 MB/s in each second | Minutes to reach 120 MB/s | **Fixed:** in proportion to the writes |
| Commit of a job | 3 syncs, for one file of 16 MiB or 1/64 of the raw files | About 100 MB/s for each kind of job | Stays |
| Removal of files | One for each step; 2 MiB for each 20 ms | A backlog shortens the pauses | Already follows |
| Checkpoint | 3 syncs, and a write-back for each 256 KiB of manifest | Skips intervals while one is written | Already follows |
| Expiry of leases | 2,000 keys for each entry, repeated at each commit | 25,000 keys/s if idle, more under writes | Stays |
| Snapshot | 4 files at once from each source, each with a round trip and a sync; 2 write-backs of 384 KiB | Over 250 MB/s, or 38 MB/s if even a write-back takes 20 ms | Stays |
| Log kept for a member | 4 GiB | 268 s of the storm | Stays. A longer transfer is repeated for the new files only |

## Timeouts

| Timeout | Counts | State |
|---|---|---|
| Pin of the log, 10 s | Silence, which included an installation | **Fixed** |
| Proposal, 7 s | Included the apply of earlier entries | **Fixed for [renewals](bugs/large-deletion-expires-sessions.md).** Another write reports an unknown outcome |
| Probe for a leader, 250 ms or four round trips | Included that apply | **Fixed** |
| Resend of a catch-up, 400 ms | Time without an acknowledgement | Right. It costs two messages |
| Snapshot: 3, 5 and 30 s | Time without a byte | Right, beside a [test of the rate](bugs/snapshot-from-slow-source.md). The source verifies at most one file or index block first |
| Snapshot's manifest, 3 s from a follower and 30 s from the leader | Includes a checkpoint | Stays. The checkpoint continues, and the next attempt finds it |
| Staged files, 1 minute | Time without a transfer | Right |
| Stalled log write, 5 s; peer connection, 1 s | One write; time without a byte | Right |
| Checkpoint for a rescue, 2 s | Includes a checkpoint | Stays. The rescue then uses the last one and the log |
