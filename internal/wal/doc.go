// Package wal stores a Raft log and its hard state in preallocated, checksummed files.
//
// Everything appended before a successful Sync survives a power loss. Open drops a torn final write, and reports any
// other damage as ErrCorrupt. It also decides whether the files are provably the ones that were last written; see
// Log.IsVerified. The format is described in docs/formats/wal.md.
//
// One goroutine at a time calls the writing methods: Append, Sync, Reset, Rotate, TruncatePrefix, SetComplete and
// Close. Maintain and SideFile.Write run on any other goroutine. The remaining methods are safe for concurrent use and never wait for a
// write to the disk. After a failed write or sync of the log, every writing method returns that error.
package wal
