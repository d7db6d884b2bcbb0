package vfs

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCheckedPageCount bounds the pages that FindUncachedOffset examines.
const maxCheckedPageCount = 64

// FindUncachedOffset returns the first offset in [start, end) of mapping, a result of File.Map, whose read would wait for
// the disk, or end if it finds none. It affects only speed.
func FindUncachedOffset(mapping []byte, start, end int64) int64 {
	var pageStates [maxCheckedPageCount]byte
	pageBytes := int64(os.Getpagesize())
	pages := slicePages(mapping, start, min(end, start+(maxCheckedPageCount-1)*pageBytes))
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(unsafe.SliceData(pages))), uintptr(len(pages)), uintptr(unsafe.Pointer(&pageStates)))
	for index := int64(0); errno == 0 && index*pageBytes < int64(len(pages)); index++ {
		if pageStates[index]&1 == 0 {
			return max(start, (start/pageBytes+index)*pageBytes)
		}
	}
	return end
}

// WaitForPages returns when the bytes of mapping from start to end are loaded. A page fault would keep one of the runtime's
// processors, and delay its garbage collector, for as long as the disk takes. It affects only speed.
func WaitForPages(mapping []byte, start, end int64) {
	_ = unix.Madvise(slicePages(mapping, start, end), unix.MADV_POPULATE_READ)
}
