package pebblestore

import (
	"errors"
	"sync"
)

const (
	maxWorkerCount    = 4
	minItemsPerWorker = 4
	maxReadAheadCount = 256
	maxReadAheadBytes = 1 << 20
)

// runInParallel calls run for every index below count.
func runInParallel(count int, run func(index int) error) error {
	workerCount := max(1, min(maxWorkerCount, count/minItemsPerWorker))
	failures := make([]error, workerCount)
	runWorker := func(worker int) {
		for index := worker; index < count && failures[worker] == nil; index += workerCount {
			failures[worker] = run(index)
		}
	}
	var group sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		group.Go(func() { runWorker(worker) })
	}
	runWorker(0)
	group.Wait()
	return errors.Join(failures...)
}

// loader loads the items of a scan in parallel groups, and visits them in order. Groups grow while they stay small in
// bytes, so that a short scan reads little ahead.
type loader[Item any] struct {
	load    func(*Item) error
	getSize func(*Item) int
	visit   func(*Item) bool

	pending   []Item
	groupSize int
	isStopped bool
	err       error
}

// addItem reports whether the scan should continue.
func (l *loader[Item]) addItem(item Item) bool {
	if l.pending = append(l.pending, item); len(l.pending) >= l.groupSize {
		l.flushItems()
	}
	return !l.isStopped
}

func (l *loader[Item]) flushItems() {
	l.err = runInParallel(len(l.pending), func(index int) error { return l.load(&l.pending[index]) })
	l.isStopped = l.err != nil
	sizeBytes := 1
	for index := 0; index < len(l.pending) && !l.isStopped; index++ {
		sizeBytes += l.getSize(&l.pending[index])
		l.isStopped = !l.visit(&l.pending[index])
	}
	l.groupSize = min(4*len(l.pending), maxReadAheadCount, len(l.pending)*maxReadAheadBytes/sizeBytes)
	l.pending = l.pending[:0]
}

// finishScan visits the remaining items, unless the scan failed with scanErr.
func (l *loader[Item]) finishScan(scanErr error) error {
	if scanErr == nil && !l.isStopped {
		l.flushItems()
	}
	return errors.Join(scanErr, l.err)
}
