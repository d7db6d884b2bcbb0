package watch

import "github.com/voskar-cloud/revstore/internal/kv"

// watcherOverheadBytes is the memory of a watcher with a feed of its own, apart from the keys.
const watcherOverheadBytes = 512

// ReasonNoMemory explains a refusal by StreamOptions.ChargeMemory.
const ReasonNoMemory = "revstore: the server's memory budget allows no more watchers"

// EstimateWatcherBytes returns the memory of one watcher for each of ranges.
func EstimateWatcherBytes(ranges ...kv.Range) (sizeBytes int) {
	for _, keys := range ranges {
		sizeBytes += watcherOverheadBytes + len(keys.Start) + len(keys.End)
	}
	return sizeBytes
}
