# Recovery after a power loss without a ritual

**Problem.** After a power loss or a clean shutdown of five voters, four intact ones waited until an operator had attested
three of them, one command each. A reboot erases the evidence that a log is the last one written. On Btrfs every process
restart did that.

## Options

| Option | Verdict |
|---|---|
| Trust any disk after a reboot, as etcd does | A restored copy and a stale voter then lose acknowledged writes silently |
| A counter in a TPM or an object store | Exact only if it is written before each acknowledgement |
| Evidence in the files, and the peers as witnesses | Detects everything but a device snapshot from a window of 2 s. Chosen, behind `--assume-no-disk-snapshots`, because that is a new exclusion |
| The same evidence, shown to the operator by one command | Chosen for the default |

## The evidence

- **Files.** The inode number and birth time of the log's directory, and a change time at most 50 ms after the last write.
  The plan was the file system's UUID and the inode's generation, but a device clone keeps both, and they need two ioctls
  that not every file system has. One `statx` gives the birth time.
- **Witnesses.** The leader's uptime in each log's last entry. It is monotonic within a term, so no wall clock decides.
- The first design took "the last group is complete" as a condition. An unverified start clears that flag, so a second
  power loss during the wait would have needed an operator. The flag *original* carries the result across such starts.
- A torn last write counts as original, although `attest --disk-not-restored` refuses it: power losses under load cause it
  all the time. The price is in the stated exclusion.
- The record first lay in the log's directory, where five tests took it for a log file.

The rule only adds reporters to the trusted set of the coverage check. The fence and the floor are unchanged.

## Results

With real ext4 images that drop unsynced writes, one run each, seconds until a write at a resolution of 1 s:

| Stopped, returned | Without the flag | With it |
|---|---|---|
| 5 of 5 by power loss, 4 | Waits | 1 |
| 5 of 5 cleanly, 4; 3 | Waits | 1; 1 |
| 3 of 3 by power loss, 2 | Waits | 1 |
| 3 of 5 by power loss, 1 | Waits | 1 |

Every eleventh simulation seed sets the flag, and restores files instead of devices. Two scenarios each fail if one of the two
checks is removed.

## The command

`member attest` with several endpoints refuses a directory that was copied or modified. A true statement about such a
directory exists: a copy of a stopped member. The form with one endpoint accepts it, as it always did, and says what the
evidence shows.

## Btrfs and ZFS

Both can return to a snapshot, with its change times, while mounted, so the evidence must be elsewhere. A clean stop writes
the log's end to `/dev/shm`, and the next start removes it. Two holes were found on paper: an earlier release that runs in
between does not remove the record, so it is written only from cluster version 5 on; and another machine could use the device
in between, so it includes the sysfs inode of each Btrfs mount. Checked on a Btrfs image: verified after SIGTERM, and not after
SIGKILL. No ZFS was available to find and test evidence of its mount, so it stays unverified.

A tester then lost writes in two ways that this design had missed, both through a run on another directory in between: see
[the bug](bugs/previous-log-trusted-after-run-on-another.md).

## The simulation's check of rescue advice

Any run that ended with advice to rescue used to pass. It now fails if the intact survivors are a majority. That flagged 2 of
3,100 seeds (522 and 2420 at the time). The first had an empty voter and a voter with a torn write, which cannot be told from a
lost tail, so a torn log does not count as intact.
