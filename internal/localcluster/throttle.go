package localcluster

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// throttlePeriod is the default period of Linux's CPU quota.
const throttlePeriod = 100 * time.Millisecond

// ThrottleMembers lets the processes of members run for runPercent of the time, as a CPU quota does, until stop is called.
func ThrottleMembers(runPercent int, members ...*Member) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	runDuration := throttlePeriod * time.Duration(runPercent) / 100
	var group sync.WaitGroup
	for _, member := range members {
		process := member.GetProcess()
		group.Go(func() {
			// A signal fails only for a process that has exited.
			for ; process != nil && ctx.Err() == nil; time.Sleep(runDuration) {
				_ = process.SendSignal(syscall.SIGSTOP)
				time.Sleep(throttlePeriod - runDuration)
				_ = process.SendSignal(syscall.SIGCONT)
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}
