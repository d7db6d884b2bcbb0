package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// StopRecords verifies a log after Close on a file system that can return to a snapshot while it is mounted. Close writes
// a record of the log's end outside that file system, and Open removes it before the log changes again.
type StopRecords struct {
	// FS and Directory hold the records, and must never return to an earlier state. A nil FS disables the records.
	FS        vfs.FS
	Directory string
	// Mount must differ once another machine can have had the log's device.
	Mount string
}

// AllowStopRecord sets whether Close writes a stop record. Every program that can open the log must then remove it.
func (l *Log) AllowStopRecord(isAllowed bool) { l.isStopRecordAllowed.Store(isAllowed) }

// describeStop returns the path and the content of the record for a log that ends at offset of the file sequence.
func (l *Log) describeStop(sequence uint64, offset int64) (path string, content []byte, err error) {
	directory, err := l.describeDirectory()
	if err != nil {
		return "", nil, err
	}
	records := l.options.StopRecords
	file, err := l.fs.GetInode(l.getPath(sequence))
	end := fmt.Sprint(records.Mount, file.ID, " ", file.ChangeTime.UnixNano(), " ", offset)
	path = filepath.Join(records.Directory, fmt.Sprintf("revstore-stop-%016x", xxhash.Sum64String(directory)))
	return path, []byte(end), err
}

// writeStopRecord follows the last write. Without the record, the next Open only finds an unverified log.
func (l *Log) writeStopRecord() {
	if l.options.StopRecords.FS == nil || !l.isStopRecordAllowed.Load() || !l.state.isComplete {
		return
	}
	if path, content, err := l.describeStop(l.activeFile.sequence, l.writeOffset); err == nil {
		_ = vfs.WriteFile(l.options.StopRecords.FS, path, content)
	}
}

// consumeStopRecord reports whether the log, which ends in active, is as Close has left it.
func (l *Log) consumeStopRecord(active *fileScan) (bool, error) {
	fileSystem := l.options.StopRecords.FS
	if fileSystem == nil {
		return false, nil
	}
	path, expected, err := l.describeStop(active.file.sequence, active.endOffset)
	if err != nil {
		return false, err
	}
	content, err := vfs.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(content) == string(expected) && active.hasEndMarker, errors.Join(err, fileSystem.Remove(path))
}
