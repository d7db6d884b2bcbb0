package node

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// heapHeadroomBytes is the garbage that may accumulate between collections, within the limits below.
	heapHeadroomBytes = 320 << 20
	minGCPercent      = 50
	maxGCPercent      = 100
	// targetHeapBytes is the heap size at which the process has about 1 GB of anonymous memory. To stay below it, the
	// percentage falls further, as far as minReducedGCPercent, while collections remain minGCInterval apart.
	targetHeapBytes     = 800_000_000
	minReducedGCPercent = 20
	minGCInterval       = time.Second
	// gcPercentStep makes changes rare, because each one stops all goroutines.
	gcPercentStep     = 10
	heapCheckInterval = 5 * time.Second
)

// limitHeapHeadroom adjusts the garbage collector until ctx ends, unless the operator set GOGC. By default the heap
// grows to twice its live size, but most of that is the key index, which produces little garbage and is cheap to mark.
// Unlike a memory limit, a percentage cannot make a larger store collect continuously. See journal/key-index.md.
func limitHeapHeadroom(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	ticker := time.NewTicker(heapCheckInterval)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocatedBytes uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		bytesPerSecond := float64(samples[2].Value.Uint64()-allocatedBytes) / heapCheckInterval.Seconds()
		allocatedBytes = samples[2].Value.Uint64()
		if percent := computeGCPercent(samples[0].Value.Uint64(), bytesPerSecond); percent != samples[1].Value.Uint64() {
			debug.SetGCPercent(int(percent))
		}
	}
}

func computeGCPercent(liveBytes uint64, allocatedBytesPerSecond float64) uint64 {
	convertToPercent := func(headroomBytes float64) float64 {
		return math.Round(100*headroomBytes/float64(max(liveBytes, 1))/gcPercentStep) * gcPercentStep
	}
	percent := min(max(convertToPercent(heapHeadroomBytes), minGCPercent), maxGCPercent)
	reducedHeadroomBytes := max(targetHeapBytes-float64(liveBytes), allocatedBytesPerSecond*minGCInterval.Seconds())
	return uint64(min(percent, max(convertToPercent(reducedHeadroomBytes), minReducedGCPercent)))
}
