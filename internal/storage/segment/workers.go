package segment

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// minTasksPerWorker is the least number of versions whose loading repays waking a thread, which takes up to
	// 70 microseconds in a virtual machine.
	minTasksPerWorker = 24
	maxWorkerCount    = 8
)

// countWorkers returns the number of goroutines for loading taskCount versions.
func (r *reader) countWorkers(taskCount int) int {
	if !r.engine.canReadInParallel || taskCount < 2*minTasksPerWorker {
		return 1
	}
	return min(taskCount/minTasksPerWorker, maxWorkerCount, runtime.GOMAXPROCS(0))
}

// runWorkers calls work for each task in [0, taskCount) from up to workerCount goroutines, and returns one of the
// errors.
func runWorkers(workerCount, taskCount int, work func(task int) error) error {
	return runClaims(workerCount, taskCount, func(start, end int) (err error) {
		for task := start; task < end && err == nil; task++ {
			err = work(task)
		}
		return err
	})
}

// runClaims is runWorkers for work that takes the consecutive tasks in [start, end).
func runClaims(workerCount, taskCount int, work func(start, end int) error) error {
	return startWorkers(workerCount, taskCount, work).waitForAllClaims()
}

// workerGroup runs tasks in claims of consecutive ones. Workers take claims in order as they go and the owner is one
// of them, so on a busy machine it never waits for a goroutine that has not been scheduled yet.
type workerGroup struct {
	work       func(start, end int) error
	claims     []claim
	takenCount atomic.Int64
}

type claim struct {
	start, end int
	// err is set before isDone, and isDone before completion ends.
	err        error
	isDone     atomic.Bool
	completion sync.WaitGroup
}

// startWorkers starts workerCount - 1 goroutines. The caller must call stopWorkers.
func startWorkers(workerCount, taskCount int, work func(start, end int) error) *workerGroup {
	// A claim covers several tasks, because it moves a cache line between cores.
	claimSize := max(1, taskCount/(4*workerCount))
	group := &workerGroup{work: work, claims: make([]claim, (taskCount+claimSize-1)/claimSize)}
	for index := range group.claims {
		added := &group.claims[index]
		added.start, added.end = index*claimSize, min((index+1)*claimSize, taskCount)
		added.completion.Add(1)
	}
	for range workerCount - 1 {
		go func() {
			for hasMore := true; hasMore; {
				hasMore = group.runNextClaim()
			}
		}()
	}
	return group
}

// runNextClaim returns false if every claim is taken.
func (g *workerGroup) runNextClaim() bool {
	index := int(g.takenCount.Add(1)) - 1
	if index >= len(g.claims) {
		return false
	}
	taken := &g.claims[index]
	defer taken.completion.Done()
	taken.err = catchFault(func() error { return g.work(taken.start, taken.end) })
	taken.isDone.Store(true)
	return true
}

// waitForClaim runs claims until the one at index is done, and returns its error.
func (g *workerGroup) waitForClaim(index int) error {
	awaited := &g.claims[index]
	for !awaited.isDone.Load() {
		if !g.runNextClaim() {
			awaited.completion.Wait()
		}
	}
	return awaited.err
}

// waitForAllClaims returns the first error, and stops the workers.
func (g *workerGroup) waitForAllClaims() error {
	defer g.stopWorkers()
	for index := range g.claims {
		if err := g.waitForClaim(index); err != nil {
			return err
		}
	}
	return nil
}

// stopWorkers cancels the claims that are not taken, and waits for the others.
func (g *workerGroup) stopWorkers() {
	for index := range min(int(g.takenCount.Swap(int64(len(g.claims)))), len(g.claims)) {
		g.claims[index].completion.Wait()
	}
}
