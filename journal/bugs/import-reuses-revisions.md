# An imported cluster reused revisions of etcd

**Found by** an independent model tester (backup).

**How it showed.** With all writers stopped, a lease expired in etcd between its snapshot and its stop. The imported cluster gave that revision to a put, and a watcher that resumed on the same address never saw the put and got no error.

**Cause.** An import continued at the snapshot's revision. An operator cannot stop lease expiry, and a second import of the same file reused all revisions of the first.

**Fix.** An import follows the rule of restores and exports: the cluster starts at the Unix time in microseconds. Each import stores its own clock's value in the identity file. The founders exchange these values, and each advances its state to the highest before it writes its founding checkpoint. If etcd's revision is ahead of the clock, the import refuses and asks for `--revision`.

**Cost.** Clients that only watch list again once. The identity file has version 3 between the import and the founding, so an earlier build refuses it instead of starting without the jump.

**Tests.** `TestImportStartsAboveRevisionsOfEtcd` and `TestSeededSequencesReuseNoRevision` in test/backup, and `TestImportAheadOfClockRequiresRevision` in internal/seed.

**Rejected.** A constant distance needs no agreement, but two imports of one file then start at the same revision. Passing the first member's revision to the others, as a restore does, would have broken the documented parallel import.

**What remains.** A snapshot of etcd holds no offset. After a `--revision` far ahead of the clock, an import of a file whose own revision is behind the clock needs that flag again.
