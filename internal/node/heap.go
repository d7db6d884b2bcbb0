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
	// The garbage that may accumulate between collections is maxGCPercent of a live heap of up to smallHeapBytes. The
	// percentage falls linearly, and reaches minGCPercent at twice that size.
	smallHeapBytes = 320 << 20
	maxGCPercent   = 100
	minGCPercent   = 20
	// It rises again, as far as maxBusyGCPercent, to keep collections minGCInterval apart.
	maxBusyGCPercent = 50
	minGCInterval    = time.Second
	// gcPercentStep makes changes rare, because each one stops all goroutines.
	gcPercentStep     = 10
	heapCheckInterval = 5 * time.Second
)

// limitHeapHeadroom adjusts the garbage collector until ctx ends, unless the operator set GOGC. By default the heap
// grows to twice its live size, but most of that is the key index, which produces little garbage and is cheap to mark.
// The memory that the heap leaves caches the storage files. See journal/key-index.md.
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
	live := float64(max(liveBytes, 1))
	percentBySize := maxGCPercent - (maxGCPercent-minGCPercent)*min(max(live/smallHeapBytes-1, 0), 1)
	percentByRate := min(100*allocatedBytesPerSecond*minGCInterval.Seconds()/live, maxBusyGCPercent)
	return uint64(math.Round(max(percentBySize, percentByRate)/gcPercentStep) * gcPercentStep)
}
