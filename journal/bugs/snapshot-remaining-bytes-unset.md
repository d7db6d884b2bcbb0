# A snapshot never set `remaining_bytes`

**How it showed.** A client that stops at `remaining_bytes == 0` saved the first MiB of a backup, without an error.

**Cause.** The backup is streamed as a tar archive whose size was never computed. etcdctl reads to the end of the stream, so no test noticed.

**Fix.** The size follows from the list of files, without reading them. The last chunk is held back until the archive has ended, so zero is never sent early: not after an error, and not in a rescue, whose log is not measured.

**Tests.** `TestBackupReportsRemainingBytesWithoutChecksum` in `internal/api`; `TestEveryResponseFieldOfEtcdIsSet` in `test/differential` covers the other calls.
