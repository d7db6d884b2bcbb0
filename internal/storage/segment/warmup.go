package segment

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	// maxWarmUpBytes and half of the memory budget bound the warm-up, because older files would evict the newer ones from
	// the page cache. A store above the budget gets proportionally less: most of its reads miss anyway, and wait behind the
	// warm-up.
	maxWarmUpBytes  = 8 << 30
	warmUpReadBytes = 1 << 20
	// Up to maxPreloadCount calls of PreloadKeys run at once. Each has preloadGroupSize reads in the disk's queue.
	maxPreloadCount  = 4
	preloadGroupSize = 4
	// maxPreloadGroupBytes bounds the values that are rebuilt for a group.
	maxPreloadGroupBytes = 256 << 10
)

func computeWarmUpBytes(memory membudget.Budget, storeBytes int64) int64 {
	if memory == 0 {
		return maxWarmUpBytes
	}
	cachedShare := float64(memory) / float64(max(storeBytes, int64(memory)))
	return min(maxWarmUpBytes, int64(cachedShare*float64(memory)/2))
}

// startWarmUp reads the sealed files in the background, newest first. After a reboot, every write would otherwise
// wait for several random reads of the disk to load its previous value. Close waits for it to stop.
func (e *Engine) startWarmUp() {
	set := e.acquireFiles()
	e.warmUp.Go(func() {
		defer e.releaseFiles(set)
		buffer, remainingBytes := make([]byte, warmUpReadBytes), computeWarmUpBytes(e.options.Memory, sumRecordBytes(set.files))
		for _, file := range slices.Backward(set.files[:len(set.files)-1]) {
			for offset := int64(0); offset < file.sizeBytes.Load(); offset += warmUpReadBytes {
				if remainingBytes -= warmUpReadBytes; remainingBytes < 0 || e.isWarmUpStopped.Load() {
					return
				}
				// A read that needs these bytes reports an error again.
				_, _ = bulkReader{e, &file.storedFile}.ReadAt(buffer, offset)
			}
		}
	})
}

// PreloadKeys implements storage.Writer.
func (e *Engine) PreloadKeys(keys [][]byte) {
	if !e.canReadInParallel || e.preloadCount.Load() >= maxPreloadCount {
		return
	}
	e.preloadCount.Add(1)
	current := e.AcquireView().(*view)
	e.warmUp.Go(func() {
		defer e.preloadCount.Add(-1)
		defer current.Release()
		for group := range slices.Chunk(keys, preloadGroupSize) {
			if e.isWarmUpStopped.Load() {
				return
			}
			current.loadTable(storage.PrefetchQuery{Keys: group, WithValues: true}, maxPreloadGroupBytes).releaseTable()
		}
	})
}
