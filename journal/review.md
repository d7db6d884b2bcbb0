# Review by a reader who wrote none of the code

The simulation had passed 100,000 seeds, so the review read for what it cannot see: real goroutines and time, the code outside the replica (bootstrap, flags, the gRPC server), inputs far larger than its workload, and memory. Each suspicion was first written as a test and seen to fail. None of the defects was in the election, commit or rejoin rules.

## Defects

| Defect | How it was found | Fix | Test |
|---|---|---|---|
| A backup could lack a write that was acknowledged before it began. | `WriteBackup` took the applied index from the status, and a comment claimed that the status was published by then. It is published once per tick. With a put directly after a backup, the second backup held revision 2 instead of 3. | Read the index under the node's mutex. | `TestBackupHoldsWriteAcknowledgedJustBefore` |
| A restored or imported member whose data was damaged or missing at its first start founded an empty cluster and served it. | `Open` reopens after setting damaged data aside, with `IsFounder` still true. Once serving, the member also removed `damaged/`. | A founder with damaged or missing initial data refuses to start. | `TestDamagedRestoreFoundsNoEmptyCluster` |
| One write of the largest permitted size stopped all later writes. | The limit of `--max-request-bytes` equalled the transport's message limit, so with its headers the entry fit no message. Heartbeats kept the leader in place. | The limit is derived from the transport's: 32 MiB. | `TestLargestPermittedWriteIsReplicated` |
| A purge stopped a member with a full disk. | `Rotate` compares the free space itself, so its error bypasses the file system wrapper that waits for space. A purge is what an operator does on a full disk. | The rotation is skipped, and requested again. | `TestPurgeWaitsForSpaceOnFullDisk` |
| A purge could be confirmed while log files still held its values. | `EraseLog` took a log that starts after the purge as erased. Ordinary truncation keeps up to four files for reuse, and a member that is catching up can pass the purge that way. | Erasure also requires a rotation after the purge. | `TestErasureCoversFilesKeptForReuse` |
| The leader's queue had no bound while nothing committed. | A comment derived the bound from each member's limit, but a proposal that times out frees its member's share and stayed queued. With a majority's disks stalled, the queue could grow by 32 MiB per member every 7 s, to be applied long after the clients had given up. | The leader drops records below their proposer's lowest pending sequence number. | `TestLeaderDropsQueuedWritesThatTimedOut` |
| A watch event kept its whole log entry in memory. | Keys and values alias their command, and an uncompressed command aliased an entry of up to 256 KiB. The hub counts only the event, so a watch on a small share of the keys could hold many times its bound. The amplification was derived, not measured. | Uncompressed commands are copied. | `TestDecodedCommandSharesNoMemoryWithEntry` |
| A transaction of only comparisons was answered from local state, even without a leader. | "Every operation is serializable" is true of no operations. etcd does the same, but it breaks P2. | Such a transaction waits for a read index. | `TestOnlySerializableReadsSucceedWithoutLeader` |
| One client that stalled in the HTTP/2 handshake could delay a stop, or a self-repair, by two minutes. | gRPC waits for handshakes even in a forced stop. | The handshake timeout is 5 s. | `TestShutdownDoesNotWaitForStalledHandshake` |

Two of the nine were next to a comment that stated the opposite. Such claims are worth checking against the code.

## Suspicions that were wrong

- A graceful stop does not panic on gRPC requests that arrive through `net/http`. Older gRPC releases did.
- A range that fails on the responding member alone cannot make it skip the later writes of a transaction: every rejection is decided before the first write.
- A put after a delete of the same key cannot see a stale cached version, because validation refuses more overlaps than etcd's does.

## Left as it is

These come from reading, and have no test.

- Staged snapshot files used to expire if a log write stalled for over a minute before their installation, which then failed. Maintenance now pauses while a snapshot is staged. If another program has taken the last space, the member waits until some is freed.
- A member confirms a purge once its log files are dropped, up to one maintenance step before they are unlinked.
- The state records the revision of the last purge, which nothing reads. Removing it would change the format.

## Design

The duplicate finder reported only import blocks and declarations of equal shape, and `deadcode` only functions that tests use. The real repetition had different names and text, and was found by searching for the library calls that it wraps:

- three protobuf field readers became `internal/protofield`;
- two atomic file replacements and the whole-file reads and writes of several tests became `vfs.ReplaceFile`, `ReadFile` and `WriteFile`. The storage engine keeps its own, which remember a failed sync;
- the server's formatters of member ids became etcd's `types.ID`, and two checks for a full disk, which disagreed about quotas, `vfs.IsDiskFull`.

Also removed: an option that nobody set, a sentinel error that doubled an error type, an unused accessor, and exports that only their own package used. The replica's supervisor was split into reports, decisions and actions. About sixty one-word or metaphorical names became a verb and a noun.
