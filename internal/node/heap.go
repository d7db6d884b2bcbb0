package node

import (
	"context"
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
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		if percent := computeGCPercent(samples[0].Value.Uint64()); percent != samples[1].Value.Uint64() {
			debug.SetGCPercent(int(percent))
		}
	}
}

func computeGCPercent(liveBytes uint64) uint64 {
	percent := 100*heapHeadroomBytes/max(liveBytes, 1) + gcPercentStep/2
	return min(max(percent-percent%gcPercentStep, minGCPercent), maxGCPercent)
}
