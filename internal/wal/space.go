package wal

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
)

// maxHeadroomBytes is the allocated space that entries leave at the end of the active file, for the empty groups that
// record a truncation or seal the file.
const maxHeadroomBytes = 4 << 10

// AllowTruncation lets an Append that waits for space call TruncatePrefix(index). No entry up to index may be replaced
// afterwards. Any goroutine can call it.
func (l *Log) AllowTruncation(index uint64) { l.requestedIndex.Store(index) }

// reserveSpace allocates the space of entries before they are buffered, so that no Sync waits for space while only a
// truncation can free it.
func (l *Log) reserveSpace(entries []*raftpb.Entry) error {
	addedBytes := tagBytes + min(maxHeadroomBytes, l.options.SegmentBytes/sealFractionDivisor)
	for _, entry := range entries {
		addedBytes += getRecordBytes(entry)
	}
	if err := l.extendActiveFile(addedBytes); !vfs.IsDiskFull(err) {
		return err
	}
	return l.options.RetryWhileFull(func() error {
		if err := l.releaseSpace(); err != nil {
			return err
		}
		return l.extendActiveFile(addedBytes)
	})
}

// extendActiveFile makes room for addedBytes after the buffer. It does not wait for space.
func (l *Log) extendActiveFile(addedBytes int64) error {
	offset, endOffset := max(l.activeFile.sizeBytes, l.reservedBytes), l.writeOffset+int64(len(l.buffer))+addedBytes
	if offset >= endOffset {
		return nil
	}
	file, err := l.options.PreallocationFS.Open(l.getPath(l.activeFile.sequence))
	if err != nil {
		return err
	}
	for ; offset < endOffset && err == nil; offset += int64(len(zeroes)) {
		if err = l.recordWriteTime(); err == nil {
			_, err = file.WriteAt(zeroes[:min(int64(len(zeroes)), endOffset-offset)], offset)
		}
	}
	if err = errors.Join(err, file.Close()); err == nil {
		l.reservedBytes = endOffset
	}
	return err
}

// releaseSpace removes the files that AllowTruncation has released, and continues in the spare file if there is one.
func (l *Log) releaseSpace() error {
	if err := l.Sync(); err != nil {
		return err
	}
	if index := l.requestedIndex.Load(); index > l.state.baseIndex {
		if err := l.TruncatePrefix(index); err != nil {
			return err
		}
	}
	_ = l.Maintain() // The periodic call reports an error that persists.
	l.mutex.RLock()
	successor := l.spareFile
	l.mutex.RUnlock()
	if successor == nil || l.writeOffset == 0 {
		return nil
	}
	return l.writeGroup(successor, nil)
}
