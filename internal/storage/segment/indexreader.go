package segment

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// indexReader reads an index file, and verifies each block before it returns a byte of it. The file grows with the
// number of keys, so verifying its digest first could exceed any timeout of a snapshot's receiver.
type indexReader struct {
	runRead func(func() error) error
	content io.ReaderAt
	info    indexFileInfo

	// mutex guards frame, which is the block that was verified last, and its offset.
	mutex       sync.Mutex
	frame       []byte
	frameOffset int64
}

// ReadAt implements io.ReaderAt.
func (r *indexReader) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for readBytes < len(buffer) {
		if offset >= r.info.SizeBytes {
			return readBytes, io.EOF
		}
		if offset < r.frameOffset || offset >= r.frameOffset+int64(len(r.frame)) {
			err = r.runRead(func() error { return r.loadFrame(offset) })
			if err != nil {
				return readBytes, fmt.Errorf("read block at offset %d of %s: %w", offset, r.info.Name, err)
			}
		}
		copiedBytes := copy(buffer[readBytes:], r.frame[offset-r.frameOffset:])
		readBytes, offset = readBytes+copiedBytes, offset+int64(copiedBytes)
	}
	return readBytes, nil
}

// loadFrame replaces r.frame by the block that contains offset. After an error, r.frame is empty.
func (r *indexReader) loadFrame(offset int64) error {
	nextIndex, _ := slices.BinarySearch(r.info.blockOffsets, offset+1)
	start, end := r.info.blockOffsets[nextIndex-1], r.info.SizeBytes
	if nextIndex < len(r.info.blockOffsets) {
		end = r.info.blockOffsets[nextIndex]
	}
	r.frame = r.frame[:0]
	frame := slices.Grow(r.frame, int(end-start))[:end-start]
	err := readExactly(r.content, frame, start)
	if err == nil {
		_, _, err = record.DecodeFrame(frame, uint32(start))
	}
	if err == nil {
		r.frame, r.frameOffset = frame, start
	}
	return err
}
