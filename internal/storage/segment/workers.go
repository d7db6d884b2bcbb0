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
// errors. Workers claim tasks as they go and the caller is one of them, so on a busy machine it never waits for a
// goroutine that has not been scheduled yet.
func runWorkers(workerCount, taskCount int, work func(task int) error) error {
	var (
		claimedCount atomic.Int64
		unfinished   sync.WaitGroup
		failure      atomic.Pointer[error]
	)
	// A claim covers several tasks, because it moves a cache line between cores.
	claimSize := max(1, taskCount/(4*workerCount))
	unfinished.Add(taskCount)
	runWorker := func() {
		for {
			start := int(claimedCount.Add(int64(claimSize))) - claimSize
			if start >= taskCount {
				return
			}
			end := min(start+claimSize, taskCount)
			err := catchFault(func() (err error) {
				for task := start; task < end && err == nil; task++ {
					err = work(task)
				}
				return err
			})
			if err != nil {
				failure.Store(new(err))
			}
			unfinished.Add(start - end)
		}
	}
	for range workerCount - 1 {
		go runWorker()
	}
	runWorker()
	unfinished.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
