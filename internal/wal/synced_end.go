package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	syncedEndName  = "synced-end"
	syncedEndMagic = "RVE1" // ends with the version of the record
)

// SetSoleCopy states whether no other voter has the log's entries. If so, the end of each synced group is also recorded
// in a second file, by which Open tells the loss of the last groups from a torn write. It is safe for concurrent use.
func (l *Log) SetSoleCopy(isSoleCopy bool) { l.isSoleCopy.Store(isSoleCopy) }

func (l *Log) getSyncedEndPath() string { return filepath.Join(l.directory, syncedEndName) }

func encodeSyncedEnd(sequence uint64, offset int64) []byte {
	record := appendTag(nil, syncedEndMagic, sequence, offset)
	return byteOrder.AppendUint32(record, computeChecksum(record))
}

// recordSyncedEnd follows the sync of the group that ends at offset. The record is a lower bound, so it needs no sync,
// and a full disk only omits it.
func (l *Log) recordSyncedEnd(sequence uint64, offset int64) (err error) {
	if !l.isSoleCopy.Load() {
		return nil
	}
	file := l.syncedEndFile
	if file == nil {
		file, err = l.options.PreallocationFS.Create(l.getSyncedEndPath())
	}
	if err == nil {
		l.syncedEndFile = file
		_, err = file.WriteAt(encodeSyncedEnd(sequence, offset), 0)
	}
	if vfs.IsDiskFull(err) {
		return nil
	}
	return err
}

// checkSyncedEnd returns ErrCorrupt if a group was synced after the last intact one, which is that of last. A record
// that is not intact proves nothing, because a power loss can tear it.
func (l *Log) checkSyncedEnd(last *fileScan) error {
	record, err := vfs.ReadFile(l.fs, l.getSyncedEndPath())
	if err != nil || len(record) < tagBytes {
		return err
	}
	sequence, offset := byteOrder.Uint64(record[len(syncedEndMagic):]), int64(byteOrder.Uint64(record[tagBytes-8:]))
	isAhead := cmp.Or(cmp.Compare(sequence, last.file.sequence), cmp.Compare(offset, last.endOffset)) > 0
	if isAhead && bytes.Equal(record, encodeSyncedEnd(sequence, offset)) {
		return fmt.Errorf("the log ends at offset %d of file %s, but file %s records a sync up to offset %d of file %s: %w",
			last.endOffset, formatFileName(last.file.sequence), syncedEndName, offset, formatFileName(sequence), ErrCorrupt)
	}
	return nil
}
