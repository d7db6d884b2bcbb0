# A second archiver put a purged value back into the archive

**Found by** an independent model tester (area: the archive).

**How it showed.** Two archivers served an idle cluster. `revctl purge --archive` reported that no earlier file remained, which was true. Within 30 s, or at the next shutdown, the value was in a new file: 6 of 6 runs, and 0 of 1 with one archiver. It stayed until the retention next advanced.

**Cause.** An archiver keeps the events of its last points in memory, and stores them as a table when it notices that another one has taken over. In an idle cluster it notices late. The other one had deleted those points by then, and never listed them again.

**Fix.** Before it stores a table, an archiver asks the store whether a purge was requested after the table's first point. An upload can still be delayed past the deletion, so deletions are repeated every 30 intervals. Either alone leaves the value: for up to 30 s, or after a stalled upload. After the fix: 0 of 6.

**Test.** `TestOtherArchiverRestoresNoPurgedFile` in `test/archive`.
