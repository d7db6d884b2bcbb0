package segment

import (
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// Most reads of a mapping are for one record, so the kernel loads nothing around a page fault. Longer reads announce
// themselves.
const (
	// minReadAheadBytes is the length of a frame or a scan that repays a system call.
	minReadAheadBytes = 16 << 10
	maxReadAheadBytes = 2 << 20
)

func (f *storedFile) startReadAhead(start, end int64) {
	if mapping := f.mapping.Load(); mapping != nil {
		vfs.StartReadAhead(*mapping, start, end)
	}
}

// scanWindow keeps the disk ahead of one ascending scan, by up to twice what that has read. The zero value is ready.
type scanWindow struct {
	// The scan began at start. The bytes up to end are requested, and the next request is due at dueOffset.
	start, end, dueOffset int64
	// loadedEnd is the offset up to which frames start in loaded pages.
	loadedEnd int64
}

// advanceTo is called before each read of the scan.
func (w *scanWindow) advanceTo(file *storedFile, offset int64) {
	switch {
	case offset < w.dueOffset:
	case w.dueOffset == 0:
		w.start, w.dueOffset = offset, offset+minReadAheadBytes
	default:
		windowBytes := min(2*(offset-w.start), maxReadAheadBytes)
		file.startReadAhead(max(w.end, offset), offset+windowBytes)
		w.end, w.dueOffset = offset+windowBytes, offset+windowBytes/2
	}
	if offset >= w.loadedEnd {
		w.loadedEnd = offset + minReadAheadBytes
		file.waitForRange(offset, w.loadedEnd+firstRequestBytes)
	}
}

// scanBlocks is visitBlocks for a visit that reads each block. It requests twice as many adjacent blocks each time.
func (s blockSet) scanBlocks(start, end record.Address, isDescending bool, visit func(start, end record.Address) bool) bool {
	maxCount, requestedCount, direction := 1, 1, 1
	if isDescending {
		direction = -1
	}
	return s.visitBlocks(start, end, isDescending, func(blockStart, blockEnd record.Address) bool {
		if requestedCount == 0 {
			maxCount = min(2*maxCount, maxReadAheadBytes/markIntervalBytes)
			block := countMarksBelow(s.marks, blockStart+1) - 1
			for requestedCount < maxCount && s.hasBlock(block+requestedCount*direction) {
				requestedCount++
			}
			lastBlock := block + (requestedCount-1)*direction
			s.file.startReadAhead(s.getBlockOffset(min(block, lastBlock)), s.getBlockOffset(max(block, lastBlock)+1))
		}
		requestedCount--
		return visit(blockStart, blockEnd)
	})
}

// getBlockOffset returns the offset of block in its file, or the end of the records for the block after the last.
func (s blockSet) getBlockOffset(block int) int64 {
	if block == len(s.marks) {
		return s.file.getRecordBytes()
	}
	offset, _ := s.file.findOffset(s.marks[block].address) // The read reports an error.
	return offset
}
