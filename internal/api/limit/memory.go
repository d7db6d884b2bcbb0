package limit

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// sizeClass separates reads by their memory or by their work, so that none waits behind much larger ones.
type sizeClass int

const (
	smallClass sizeClass = iota
	mediumClass
	largeClass

	classCount
)

// A small or a medium response takes at most this fraction of its pool. A large one may take all of it.
const (
	smallResponseDivisor  = 32
	mediumResponseDivisor = 8
)

// maxMemoryTimeoutCount bounds a wait behind responses that advance, since a slow client can need hours for one.
const maxMemoryTimeoutCount = 8

// memoryPool is the memory of requests, or of the responses of one sizeClass.
type memoryPool struct {
	available       *admission.FairSemaphore
	maxMessageBytes int
	// waiterCount and refusalCount tell a delivery that others need its memory.
	waiterCount, refusalCount atomic.Int64
	// grantCount tells a waiter that the queue advances.
	grantCount atomic.Int64
	// stepCount rises while a read or a transfer advances with memory of the pool. forwardedCount is the number of
	// calls that hold some while an upstream server answers them.
	stepCount, forwardedCount atomic.Int64
	usedBytes                 prometheus.Gauge
}

func newMemoryPool(config Config, name string, share membudget.Share, messageDivisor int) *memoryPool {
	sizeBytes := config.Memory.GetBytes(share)
	return &memoryPool{
		available: admission.NewFairSemaphore(int64(sizeBytes)), maxMessageBytes: sizeBytes / messageDivisor,
		usedBytes: promauto.With(config.Registry).NewGauge(prometheus.GaugeOpts{
			Name: "revstore_message_memory_bytes", Help: "Memory of the requests and responses in progress.",
			ConstLabels: prometheus.Labels{"share": name},
		}),
	}
}

func newResponsePools(config Config) [classCount]*memoryPool {
	return [classCount]*memoryPool{
		newMemoryPool(config, "small_responses", membudget.SmallResponses, smallResponseDivisor),
		newMemoryPool(config, "medium_responses", membudget.MediumResponses, mediumResponseDivisor),
		newMemoryPool(config, "large_responses", membudget.LargeResponses, 1),
	}
}

// Allocation is memory that was taken from a pool. The zero value is empty.
type Allocation struct {
	pool      *memoryPool
	sizeBytes int
}

// waitForAllocation serves clients in turn. It fails if no caller was served during a period of timeout in which no
// holder advanced either, or during maxMemoryTimeoutCount periods.
func (p *memoryPool) waitForAllocation(ctx context.Context, sizeBytes int, timeout time.Duration) (Allocation, error) {
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for timeoutCount, isAdvancing := 0, true; isAdvancing && timeoutCount < maxMemoryTimeoutCount; {
			grantCount, stepCount := p.grantCount.Load(), p.stepCount.Load()
			select {
			case <-waitCtx.Done():
				return
			case <-time.After(timeout):
			}
			if grantCount != p.grantCount.Load() {
				timeoutCount = 0
				continue
			}
			timeoutCount, isAdvancing = timeoutCount+1, stepCount != p.stepCount.Load() || p.forwardedCount.Load() > 0
		}
	}()
	err := p.available.Acquire(waitCtx, int64(sizeBytes))
	if err != nil {
		return Allocation{}, cmp.Or(ctx.Err(), errResponseMemoryExhausted)
	}
	p.grantCount.Add(1)
	p.usedBytes.Add(float64(sizeBytes))
	return Allocation{p, sizeBytes}, nil
}

// tryGrow makes a an allocation of sizeBytes in pool, if that needs no wait.
func (a *Allocation) tryGrow(pool *memoryPool, sizeBytes int) bool {
	addedBytes := sizeBytes
	if pool == a.pool {
		addedBytes -= a.sizeBytes
	}
	if !pool.available.TryAcquire(int64(addedBytes)) {
		return false
	}
	pool.usedBytes.Add(float64(addedBytes))
	if pool != a.pool {
		a.shrinkTo(0)
	}
	*a = Allocation{pool, sizeBytes}
	return true
}

// recordStep tells the waiters of the pool that the holder of a advances.
func (a *Allocation) recordStep() {
	if a.pool != nil {
		a.pool.stepCount.Add(1)
	}
}

// addForwardedCalls changes the forwardedCount of the pool of a, if it has one.
func (a *Allocation) addForwardedCalls(callCount int64) {
	if a.pool != nil {
		a.pool.forwardedCount.Add(callCount)
		a.recordStep()
	}
}

// shrinkTo returns all but sizeBytes to the pool.
func (a *Allocation) shrinkTo(sizeBytes int) {
	excessBytes := a.sizeBytes - sizeBytes
	if excessBytes <= 0 {
		return
	}
	a.pool.usedBytes.Sub(float64(excessBytes))
	a.pool.available.Release(int64(excessBytes))
	a.sizeBytes = sizeBytes
	if sizeBytes == 0 {
		a.pool = nil
	}
}

// Release returns all memory of a to its pool.
func (a *Allocation) Release() { a.shrinkTo(0) }
