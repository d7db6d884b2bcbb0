package segment

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexLoadLeavesHalfOfProcessorsFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	engine := &Engine{canReadInParallel: true}
	engine.engine = engine
	for processorCount, expectedCount := range map[int]int{1: 1, 2: 1, 7: 3, 8: 4, 32: maxWorkerCount} {
		runtime.GOMAXPROCS(processorCount)
		require.Equal(t, expectedCount, engine.countMergeWorkers(100), "%d processors", processorCount)
	}
}
