package node

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

func readProcessStatus(t *testing.T) procfs.ProcStatus {
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	return status
}

// The advice depends on how the runtime grows and reuses its heap.
func TestLaterAllocationsHaveHugePageAdviceWithoutResidentMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	// The product's own predicate must not decide this, or a defect in it would skip the test.
	limits, limitsErr := os.ReadFile("/proc/self/limits")
	overcommitMode, modeErr := os.ReadFile("/proc/sys/vm/overcommit_memory")
	require.NoError(t, limitsErr)
	if modeErr != nil || overcommitMode[0] == '2' || regexp.MustCompile(`Max (address space|data size) +\d`).Match(limits) {
		t.Skip("mapped memory is limited, so no advice is given")
	}
	const limitBytes = 4 << 30
	previousBytes := int64(readProcessStatus(t).RssAnon)
	hugePageAdvice.Do(func() { adviseHugePages(limitBytes) })
	require.Less(t, int64(readProcessStatus(t).RssAnon)-previousBytes, int64(limitBytes/hugePageDivisor/8))

	allocated := make([]byte, 64<<20)
	require.Contains(t, readMappingFlags(t, uintptr(unsafe.Pointer(&allocated[len(allocated)/2]))), "hg")
}

// A limit applies to a whole process, and the runtime never unmaps its heap, so each case runs in a child process.
func TestHugePageAdviceFitsResourceLimits(t *testing.T) {
	const childVariable = "REVSTORE_TEST_RESOURCE_LIMIT"
	resources := map[string]int{"RLIMIT_AS": unix.RLIMIT_AS, "RLIMIT_DATA": unix.RLIMIT_DATA}
	if resource, isChild := resources[os.Getenv(childVariable)]; isChild {
		status := readProcessStatus(t)
		usedBytes := map[int]uint64{unix.RLIMIT_AS: status.VmSize, unix.RLIMIT_DATA: status.VmData}[resource]
		limitBytes := usedBytes + maxHugePageBytes/2
		require.NoError(t, unix.Setrlimit(resource, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}))
		adviseHugePages(hugePageDivisor * maxHugePageBytes)
		return
	}
	for name := range resources {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"="+name, "GOMAXPROCS=2")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s: %.300s", name, output)
	}
}
