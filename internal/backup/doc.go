// Package backup writes and reads backup files: the storage files of one checkpoint, with its history, in a tar
// archive that is followed by its SHA-256. A rescue backup, taken without a quorum, also has the log after the
// checkpoint.
//
// Both directions stream, in constant memory. A file that is truncated, extended or changed in any byte is refused with
// ErrDamaged or ErrNotBackup. The format is described in docs/formats/backup.md.
package backup
