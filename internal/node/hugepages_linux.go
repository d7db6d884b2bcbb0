package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The first 1/hugePageDivisor of the memory limit, up to maxHugePageBytes, gets huge pages.
	hugePageDivisor  = 4
	maxHugePageBytes = 2 << 30
	// Below a memory limit of minHugePageLimitBytes, the unused parts of huge pages could be a noticeable part of it.
	minHugePageLimitBytes = 1 << 30
	// heapChunkBytes bounds what the runtime clears, and so makes resident, if an allocation starts in used memory.
	heapChunkBytes = 4 << 20
)

// adviseHugePages asks for transparent huge pages for the future heap of a process that may use limitBytes. They halve
// the time of a cache miss in a virtual machine, and many distributions grant them only on request. See
// journal/cache-misses.md.
//
// The advice belongs to a mapping, and the runtime maps its heap as that grows. So the heap is first grown without
// touching it. The runtime never unmaps it, and uses its lowest addresses first.
func adviseHugePages(limitBytes int64) {
	if limitBytes < minHugePageLimitBytes {
		return
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	chunks := make([][]byte, min(limitBytes/hugePageDivisor, maxHugePageBytes)/heapChunkBytes)
	pageBytes := uintptr(os.Getpagesize())
	for index := range chunks {
		chunks[index] = make([]byte, heapChunkBytes)
		address := uintptr(unsafe.Pointer(&chunks[index][0]))
		// It fails if the kernel has no transparent huge pages.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address&-pageBytes, heapChunkBytes, unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(chunks)
}
