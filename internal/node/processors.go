package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// limitedProcessorCount is GOMAXPROCS while the process keeps at most maxLimitedLoad processors busy.
	limitedProcessorCount = 8
	maxLimitedLoad        = 6
	loadSampleInterval    = 100 * time.Millisecond
	// limitDelay is how long the load must be low before the limit applies. Each change stops all goroutines.
	limitDelay = time.Second
	// majorFaultDuration is the assumed time for which a read of a mapped file from disk blocks a processor.
	majorFaultDuration = time.Millisecond
)

// loadSample is the total time for which the process has occupied processors until sampleTime.
type loadSample struct {
	sampleTime time.Time
	busyTime   time.Duration
}

func readLoadSample() loadSample {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return loadSample{sampleTime: time.Now(), busyTime: cpuTime + time.Duration(usage.Majflt)*majorFaultDuration}
}

// processorLimiter lowers GOMAXPROCS while most processors would be idle. The Go runtime wakes a thread for an idle
// processor whenever a goroutine becomes runnable, and runs the garbage collector on all of them, which costs CPU and
// delays the threads that have work. See journal/processor-limit.md.
type processorLimiter struct {
	previous        loadSample
	lowLoadDuration time.Duration
	isLimited       bool
}

func (l *processorLimiter) addSample(sample loadSample) {
	elapsed := sample.sampleTime.Sub(l.previous.sampleTime)
	isLoadHigh := (sample.busyTime - l.previous.busyTime).Seconds() > maxLimitedLoad*elapsed.Seconds()
	l.previous = sample
	if l.lowLoadDuration += elapsed; isLoadHigh {
		l.lowLoadDuration = 0
		l.removeLimit()
	} else if l.lowLoadDuration >= limitDelay && runtime.GOMAXPROCS(0) > limitedProcessorCount {
		l.isLimited = true
		runtime.GOMAXPROCS(limitedProcessorCount)
	}
}

func (l *processorLimiter) removeLimit() {
	if l.isLimited {
		l.isLimited = false
		runtime.SetDefaultGOMAXPROCS()
	}
}

// startProcessorLimiter runs a processorLimiter, unless the operator set GOMAXPROCS. stop removes the limit, so that
// the next instance sizes its worker pools for all processors.
func startProcessorLimiter() (stop func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	limiter := processorLimiter{previous: readLoadSample()}
	stopRequests := make(chan struct{})
	go func() {
		for ticks := time.Tick(loadSampleInterval); ; {
			select {
			case <-stopRequests:
				return
			case <-ticks:
				limiter.addSample(readLoadSample())
			}
		}
	}()
	return func() {
		stopRequests <- struct{}{}
		limiter.removeLimit()
	}
}
