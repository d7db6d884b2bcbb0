# The write-ahead log

A write waits for one log sync on a majority, so the sync is the floor of its latency. The log must also answer a question that Raft does not ask: is this the disk that the member last wrote? [The format](../docs/formats/wal.md) gives the result.

## Where a sync writes

`go test ./internal/wal -bench Sync`, three runs, ext4 on a shared 32-core AMD EPYC virtual machine at a load average of 7. Times are for `Append` and `Sync`, in µs, with file preparation running beside them.

| File | 4 KiB p50 | 4 KiB p99 | 64 KiB p50 | 64 KiB p99 |
|---|---|---|---|---|
| Growing | 353, 347, 356 | 945, 467, 518 | 461, 417, 420 | 1008, 802, 722 |
| Filled with zeroes | 188, 179, 156 | 475, 361, 461 | 204, 192, 194 | 858, 850, 848 |
| Recycled | 154, 161, 155 | 421, 586, 617 | 214, 217, 228 | 575, 574, 638 |

Writing into allocated blocks halves the median, because the sync needs no journal commit. At 64 KiB, writing the zeroes costs the whole gain at p99, and recycling wins it back. At 4 KiB the two differ by less than the noise. So files are recycled when there is one, zeroed otherwise ([below 48 MiB/s](slow-syncs.md#the-log-at-100-mbs)), and grow only if neither is ready. A sync waits for preparation only [at twice the file size](bugs/log-sync-waits-for-preallocation.md). `fallocate` was not measured; its unwritten extents need the same journal commit as growth.

Recycling keeps old bytes, which a purge must remove. Tracking which file holds what would need durable state. Instead, no file that existed at an `Open` or a `Rotate` is ever recycled.

## One kind of record

The first sketch had records for entries, hard state, truncation, the completeness claim and the seal. Putting all state in every group's header costs 112 bytes a sync and removes every ordering question between records: the last intact group is the state. It also makes "this is a new location" and "the claim is withdrawn" one atomic write, without which a second restart would verify a restored copy.

## Telling a restart from a rollback

| Option | Result |
|---|---|
| A flag written at a clean shutdown | A copy has the flag too, and a killed process lacks it. |
| Inode numbers | Files that are overwritten in place keep them, and ext4 reuses them after `rm -r` and `cp -r`. |
| A counter in shared memory | Exact, but it lives outside the data directory and does not survive a container's restart. |
| Storing the file's change time | Storing it changes it. |
| **Storing the wall time just before each write, and comparing it with the change time** | Chosen. No copy can set a change time, and it costs no system call. A copy that returns within the 50 ms tolerance is missed. |

A directory that is renamed away and back keeps all its files' times. Only the renamed directory's own change time moves, and its modification time does not, so every directory on the path is checked for that difference.

A mount id changes when a container restarts, and is reused before Linux 6.8. The inode of `/sys/fs/ext4/<device>` has neither problem, so it is used where it exists. Neither a remount nor a container was tested on a real kernel here; the in-memory file system models the former.

The fallback first failed open in four ways, all found by reading: a failed `statx` gave a constant, an older kernel's `statx` succeeded with a zero or reusable id, a masked `boot_id` read as empty, and ZFS, Btrfs and network file systems can return to a snapshot without a remount. Each now gives no identity, so the member recovers as after a reboot. That costs availability on those systems when a process restarts while only a bare majority runs. The list names the file systems that are accepted, so that an unknown one is safe.

A process that synced in a loop was killed at a random moment, 300 times for each size, at a load average of 30 or more. The next start was verified 299 times with 4 KiB groups and 296 times with 64 KiB groups. The rest were [kills inside a write](bugs/kill-inside-log-write-unverified.md). An unverified start is safe, and only needs more peers.

## Bugs that the design went through

- Damage to the last group's header looked like the end of the log, and the previous group's time was within the tolerance, so the log was verified without an acknowledged entry. Each write now ends with a marker that the next one overwrites.
- The marker's magic was `RVWE` and a group's `RVWG`. They differ in one bit, and the test that flips bits across a log turned the last group into an end marker.
- After a failed sync, Linux keeps the pages readable and marks them clean. A restarted process reads the group, syncs without error, and loses it at the next power loss. `Open` therefore writes the last group again.
