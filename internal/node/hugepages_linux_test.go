package node

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// readMappingFlags returns the VmFlags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) (flags []string) {
	content, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	isInMapping := false
	for line := range strings.Lines(string(content)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInMapping = start <= address && address < end
		} else if isInMapping && strings.HasPrefix(line, "VmFlags:") {
			flags = strings.Fields(line)
		}
	}
	return flags
}

func readAnonymousBytes(t *testing.T) int64 {
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	return int64(status.RssAnon)
}

// The advice depends on how the runtime grows and reuses its heap.
func TestLaterAllocationsHaveHugePageAdviceWithoutResidentMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const limitBytes = 4 << 30
	previousBytes := readAnonymousBytes(t)
	hugePageAdvice.Do(func() { adviseHugePages(limitBytes) })
	require.Less(t, readAnonymousBytes(t)-previousBytes, int64(limitBytes/hugePageDivisor/8))

	allocated := make([]byte, 64<<20)
	require.Contains(t, readMappingFlags(t, uintptr(unsafe.Pointer(&allocated[len(allocated)/2]))), "hg")
}
