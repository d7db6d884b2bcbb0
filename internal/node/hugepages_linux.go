package node

import (
	"bytes"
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
	// strictOvercommitMode is the value of vm.overcommit_memory with which the kernel enforces its commit limit.
	strictOvercommitMode = "2"
)

// adviseHugePages asks for transparent huge pages for the future heap of a process that may use limitBytes. They halve
// the time of a cache miss in a virtual machine, and many distributions grant them only on request. See
// journal/cache-misses.md.
//
// The advice belongs to a mapping, and the runtime maps its heap as that grows. So the heap is first grown without
// touching it. The runtime never unmaps it, and uses its lowest addresses first.
func adviseHugePages(limitBytes int64) {
	if limitBytes < minHugePageLimitBytes || isMappedMemoryLimited() {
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

// isMappedMemoryLimited reports whether untouched mappings count against a limit: RLIMIT_AS, RLIMIT_DATA, or the commit
// limit of strict overcommit. The runtime exits if it cannot grow the heap, and data files need mappings too.
func isMappedMemoryLimited() bool {
	for _, resource := range []int{unix.RLIMIT_AS, unix.RLIMIT_DATA} {
		var limit unix.Rlimit
		if err := unix.Getrlimit(resource, &limit); err != nil || limit.Cur != unix.RLIM_INFINITY {
			return true
		}
	}
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	return err != nil || string(bytes.TrimSpace(mode)) == strictOvercommitMode
}
