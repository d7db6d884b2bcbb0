package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The readers yield after callsPerYield calls, or admissionsPerYield admitted ones. Lower values move an overload's
	// queue into the sockets, where nothing can refuse it.
	callsPerYield      = 16384
	admissionsPerYield = 2048
)

// intakeLimiter bounds the CPU and memory that calls take before the Backend can refuse them. See journal/overload.md.
type intakeLimiter struct {
	breaker *overloadBreaker
	// callCount and admissionCount cover all connections, since the last yield.
	callCount, admissionCount atomic.Int64
	yieldMutex                sync.Mutex
}

// admitHeaders reports whether a new call of method is admitted.
func (l *intakeLimiter) admitHeaders(method string) bool {
	l.yieldIfDue()
	l.callCount.Add(1)
	if l.breaker.refusesMethod(method) {
		return false
	}
	l.admissionCount.Add(1)
	return true
}

func (l *intakeLimiter) isYieldDue() bool {
	return l.callCount.Load() >= callsPerYield || l.admissionCount.Load() >= admissionsPerYield
}

// yieldIfDue suspends the readers of all connections until the runnable goroutines have had a turn. A reader with a
// backlog never blocks, so it starts thousands of goroutines in each time slice, and apply would wait behind them all.
func (l *intakeLimiter) yieldIfDue() {
	if !l.isYieldDue() {
		return
	}
	l.yieldMutex.Lock()
	defer l.yieldMutex.Unlock()
	if !l.isYieldDue() {
		return
	}
	start := time.Now()
	runtime.Gosched()
	l.breaker.recordSuspension(time.Since(start))
	l.callCount.Store(0)
	l.admissionCount.Store(0)
}
