# A previous log was trusted after the member had run on another

A model tester found two ways, and each lost 20 of 20 acknowledged writes with a second voter that had missed them.

| Steps | Cause | Fix |
|---|---|---|
| On Btrfs: stop cleanly, take a snapshot, empty the directory, rejoin, and return to the snapshot | The stop record was named after the log's inode, and only the recovery of an existing log removed it. The run on a new log left it in place | It is named after the member, and every Open removes it |
| With `--assume-no-disk-snapshots`: move the *content* of the data directory aside, run on a copy, and move it back | The location file identified the data directory, which had not changed, and `log-origin` moved with the log. `member attest` called the files original too | The location is that of the log's directory |

**Rejected.** The inode of `replica`: its content can be moved too. The log directory's change time: a new file also sets it.
Recording the log's location before Open: the directory does not exist at the first start, so the second would be unverified.

Tests: `TestStopRecordVerifiesOnlyTheLastCleanStop`, `TestReturnToPreviousContentOfDataDirectoryIsNotOriginal`.
