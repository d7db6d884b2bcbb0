package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// StopRecords verifies a log after Close on a file system that can return to a snapshot while it is mounted. Close writes
// a record of the log's end outside that file system, and Open removes it before the log changes again.
type StopRecords struct {
	// FS and Path hold the record, and must never return to an earlier state. All logs of a member must have the same
	// Path, so that a run on one of them invalidates the record of any other. A nil FS disables the records.
	FS   vfs.FS
	Path string
	// Mount must differ once another machine can have had the log's device.
	Mount string
}

// AllowStopRecord sets whether Close writes a stop record. Every program that can open the log must then remove it.
func (l *Log) AllowStopRecord(isAllowed bool) { l.isStopRecordAllowed.Store(isAllowed) }

// describeStop returns the record for a log that ends at offset of the file sequence.
func (l *Log) describeStop(sequence uint64, offset int64) (string, error) {
	directory, err := l.describeDirectory()
	if err != nil {
		return "", err
	}
	file, err := l.fs.GetInode(l.getPath(sequence))
	return fmt.Sprint(directory, l.options.StopRecords.Mount, file.ID, " ", file.ChangeTime.UnixNano(), " ", offset), err
}

// writeStopRecord follows the last write. Without the record, the next Open only finds an unverified log.
func (l *Log) writeStopRecord() {
	if l.options.StopRecords.FS == nil || !l.isStopRecordAllowed.Load() || !l.state.isComplete {
		return
	}
	if content, err := l.describeStop(l.activeFile.sequence, l.writeOffset); err == nil {
		_ = vfs.WriteFile(l.options.StopRecords.FS, l.options.StopRecords.Path, []byte(content))
	}
}

// consumeStopRecord moves the record to o.stopRecord, also if the log is new or damaged. It ignores another user's file.
func (o *opener) consumeStopRecord() error {
	records := o.options.StopRecords
	if records.FS == nil {
		return nil
	}
	content, err := vfs.ReadFile(records.FS, records.Path)
	if err == nil {
		err = records.FS.Remove(records.Path)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	o.stopRecord = string(content)
	return err
}

// matchesStopRecord reports whether the log, which ends in active, is as Close has left it.
func (o *opener) matchesStopRecord(active *fileScan) (bool, error) {
	if o.stopRecord == "" || !active.hasEndMarker {
		return false, nil
	}
	expected, err := o.describeStop(active.file.sequence, active.endOffset)
	return o.stopRecord == expected, err
}
