package consensus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/overlap"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const maintenanceInterval = 50 * time.Millisecond

// Worker is one of the Node's independent activities. Step must be called, and repeated while it returns true, at
// the start, whenever Wake is ready, and after each Period unless that is zero.
type Worker struct {
	Name   string
	Wake   <-chan struct{}
	Period time.Duration
	Step   func() bool
	// GetDelay, unless it is nil, returns after each Step the delay until the next one is due.
	GetDelay func() time.Duration
}

// ListWorkers returns the activities that Run, or a simulation, must drive. Cancelling ctx ends a snapshot fetch.
func (n *Node) ListWorkers(ctx context.Context) []Worker {
	workers := []Worker{
		{"append", n.appendSignal, 0, n.stepAppend, nil},
		{"apply", n.applySignal, 0, n.stepApply, nil},
		{"fetch", n.fetchSignal, 0, func() bool { return n.stepFetch(ctx) }, nil},
		{"log read", n.logReadSignal, 0, n.stepLogRead, nil},
		{"lookahead", n.lookaheadSignal, 0, n.stepLookahead, nil},
		{"maintenance", n.maintenanceSignal, maintenanceInterval, n.stepMaintenance, nil},
		{"log maintenance", nil, maintenanceInterval, func() bool { n.stepLogMaintenance(); return false }, nil},
		{"tick", n.tickSignal, 0, n.stepTick, n.getTickDelay},
	}
	for range prepareWorkerCount {
		workers = append(workers, Worker{"prepare", n.prepareSignal, 0, n.stepPrepare, nil})
	}
	for range overlap.MaxSideWriteCount {
		workers = append(workers, Worker{"side write", n.sideSignal, 0, n.stepSideWrite, nil})
	}
	return workers
}

// Run drives the Node in real time until it stops, and returns the reason. It returns only after all of its disk
// operations have.
func (n *Node) Run() error {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, worker := range n.ListWorkers(ctx) {
		group.Go(func() {
			timer := time.NewTimer(math.MaxInt64)
			for ticks := time.Tick(worker.Period); ; {
				for worker.Step() {
				}
				if worker.GetDelay != nil {
					timer.Reset(worker.GetDelay())
				}
				select {
				case <-timer.C:
				case <-worker.Wake:
				case <-ticks:
				case <-n.stopped:
					return
				}
			}
		})
	}
	<-n.stopped
	cancel()
	group.Wait()
	failure := n.GetFailure()
	if errors.Is(failure, ErrStopped) {
		if err := n.storeCommitIndex(); err != nil {
			n.logger.Warn("cannot store the commit index", "error", err)
		}
	}
	return failure
}

// stepLogMaintenance prepares the next log file and removes truncated ones.
func (n *Node) stepLogMaintenance() {
	// A full disk is reported again by the write that needs the space.
	if err := n.config.Log.Maintain(); err != nil && !vfs.IsDiskFull(err) {
		n.Stop(fmt.Errorf("maintain log: %w", err))
	}
}
