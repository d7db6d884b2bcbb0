package vfs

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// readAheadStepBytes is Linux's default size of a read-ahead, to which it can shorten one request.
const readAheadStepBytes = 128 << 10

// StartReadAhead starts loading the bytes of mapping, a result of File.Map, from start to end. It does not wait for the
// disk, and affects only speed.
func StartReadAhead(mapping []byte, start, end int64) {
	for pages := range slices.Chunk(slicePages(mapping, start, end), readAheadStepBytes) {
		_ = unix.Madvise(pages, unix.MADV_WILLNEED)
	}
}

// slicePages returns the part of [start, end) that is in mapping, extended to the start of its first page.
func slicePages(mapping []byte, start, end int64) []byte {
	if end = min(end, int64(len(mapping))); start >= end {
		return nil
	}
	return mapping[start-start%int64(os.Getpagesize()) : end]
}
