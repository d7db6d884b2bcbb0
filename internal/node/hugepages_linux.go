package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

const (
	// The first budget/hugePageBudgetDivisor bytes of the heap, up to maxHugePageBytes, get huge pages.
	hugePageBudgetDivisor = 4
	maxHugePageBytes      = 2 << 30
	// Below minHugePageBudget, the unused parts of huge pages could be a noticeable part of the budget.
	minHugePageBudget = 2 << 30
	// heapChunkBytes bounds what the runtime clears, and so makes resident, if an allocation starts in used memory.
	heapChunkBytes = 4 << 20
)

var hugePageAdvice sync.Once

// adviseHugePages asks for transparent huge pages for the future heap. They halve the time of a cache miss in a virtual
// machine, and many distributions grant them only on request. See journal/cache-misses.md.
//
// The advice belongs to a mapping, and the runtime maps its heap as that grows. So the heap is first grown without
// touching it. The runtime never unmaps it, and uses its lowest addresses first.
func adviseHugePages(budget membudget.Budget) {
	if budget < minHugePageBudget {
		return
	}
	hugePageAdvice.Do(func() {
		defer debug.FreeOSMemory()
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		chunks := make([][]byte, min(budget/hugePageBudgetDivisor, maxHugePageBytes)/heapChunkBytes)
		pageBytes := uintptr(os.Getpagesize())
		for index := range chunks {
			chunks[index] = make([]byte, heapChunkBytes)
			address := uintptr(unsafe.Pointer(&chunks[index][0]))
			// It fails if the kernel has no transparent huge pages.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address&-pageBytes, heapChunkBytes, unix.MADV_HUGEPAGE)
		}
		runtime.KeepAlive(chunks)
	})
}
