package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"
)

const maintenanceInterval = 50 * time.Millisecond

// Run drives the Node in real time until it stops, and returns the reason. It returns only after all of its disk
// operations have.
func (n *Node) Run() error {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	runSteps := func(wake signal, period time.Duration, step func() bool) {
		group.Go(func() {
			var ticks <-chan time.Time
			if period > 0 {
				ticks = time.Tick(period)
			}
			for {
				for step() {
				}
				select {
				case <-wake:
				case <-ticks:
				case <-n.stopped:
					return
				}
			}
		})
	}
	runSteps(n.appendSignal, 0, n.StepAppend)
	runSteps(n.applySignal, 0, n.StepApply)
	runSteps(n.fetchSignal, 0, func() bool { return n.StepFetch(ctx) })
	runSteps(n.maintenanceSignal, maintenanceInterval, n.StepMaintenance)
	runSteps(nil, maintenanceInterval, func() bool { n.StepLogMaintenance(); return false })
	runSteps(nil, TickInterval, func() bool { n.Tick(); return false })
	<-n.stopped
	cancel()
	group.Wait()
	return n.GetFailure()
}

// StepLogMaintenance prepares the next log file and removes truncated ones.
func (n *Node) StepLogMaintenance() {
	// A full disk is reported again by the write that needs the space.
	if err := n.config.Log.Maintain(); err != nil && !errors.Is(err, syscall.ENOSPC) {
		n.Stop(fmt.Errorf("maintain log: %w", err))
	}
}
