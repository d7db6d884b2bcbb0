package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// readAheadStepBytes is Linux's default size of a read-ahead, to which it can shorten one request.
const readAheadStepBytes = 128 << 10

// StartReadAhead starts loading the bytes of mapping, a result of File.Map, from start to end. It does not wait for the
// disk, and affects only speed.
func StartReadAhead(mapping []byte, start, end int64) {
	end = min(end, int64(len(mapping)))
	for start -= start % int64(os.Getpagesize()); start < end; start += readAheadStepBytes {
		_ = unix.Madvise(mapping[start:min(start+readAheadStepBytes, end)], unix.MADV_WILLNEED)
	}
}
