package api

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// unaccountedBytes is the size up to which a response needs no reservation, so that point reads never wait.
	unaccountedBytes     = 64 << 10
	reservationStepBytes = 256 << 10
	// maxShareDivisor limits one response to that fraction of Config.ResponseMemoryBytes.
	maxShareDivisor = 8
	// reclaimInterval is the wait for memory after which abandoned reservations are collected.
	reclaimInterval = time.Second
	// minTrackedCapacityBytes exceeds the capacity up to which gRPC does not return a buffer to its pool.
	minTrackedCapacityBytes = 2 << 10
)

var errResponseMemoryExhausted = grpcstatus.Error(codes.ResourceExhausted,
	"revstore: too many large responses are in progress: retry, or set a lower limit")

// responseMemory bounds the memory of range responses, from the start of the read until gRPC has sent them.
// Responses of up to maxShareBytes share a pool. Larger ones, up to mvcc.MaxResponseBytes, take turns.
//
// A read grows its reservation without waiting. If that fails, it frees everything, waits, and starts again. No
// request waits while it holds memory or a view, so there is no deadlock.
type responseMemory struct {
	shared, exclusive *semaphore.Weighted
	// readers limits the running reads that use the shared pool to half the cores, which leaves the others to writes.
	readers       *semaphore.Weighted
	maxShareBytes int
	timeout       time.Duration
	isReclaiming  atomic.Bool
}

func newResponseMemory(config Config) *responseMemory {
	return &responseMemory{
		shared: semaphore.NewWeighted(int64(config.ResponseMemoryBytes)), exclusive: semaphore.NewWeighted(1),
		readers:       semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1))),
		maxShareBytes: config.ResponseMemoryBytes / maxShareDivisor, timeout: config.RequestTimeout,
	}
}

// reservation is the memory of one response. It implements mvcc.Budget.
type reservation struct {
	memory                 *responseMemory
	usedBytes, sharedBytes int
	isExclusive, isReader  bool
}

func (r *reservation) Reserve(sizeBytes int) bool {
	r.usedBytes += sizeBytes
	switch missingBytes := r.usedBytes - unaccountedBytes - r.sharedBytes; {
	case r.isExclusive:
		return r.usedBytes <= mvcc.MaxResponseBytes
	case missingBytes <= 0:
		return true
	case r.usedBytes > r.memory.maxShareBytes || !r.tryBecomeReader() || !r.memory.shared.TryAcquire(int64(missingBytes+reservationStepBytes)):
		return false
	default:
		r.sharedBytes += missingBytes + reservationStepBytes
		return true
	}
}

func (r *reservation) tryBecomeReader() bool {
	r.isReader = r.isReader || r.memory.readers.TryAcquire(1)
	return r.isReader
}

func (r *reservation) releaseReader() {
	if r.isReader {
		r.isReader = false
		r.memory.readers.Release(1)
	}
}

// shrinkShare returns all but sharedBytes to the pool.
func (r *reservation) shrinkShare(sharedBytes int) {
	if excessBytes := r.sharedBytes - max(sharedBytes, 0); excessBytes > 0 {
		r.sharedBytes -= excessBytes
		r.memory.shared.Release(int64(excessBytes))
	}
}

func (r *reservation) releaseMemory() {
	r.shrinkShare(0)
	if r.isExclusive {
		r.memory.exclusive.Release(1)
	}
	r.usedBytes, r.isExclusive = 0, false
}

// isEmpty reports whether the response was small enough to need no reservation.
func (r *reservation) isEmpty() bool { return r.sharedBytes == 0 && !r.isExclusive }

// tryRead calls read, which uses r as its budget, once. After an error, the caller must call releaseMemory.
func (r *reservation) tryRead(read func() error) error {
	err := read()
	r.releaseReader()
	r.shrinkShare(r.usedBytes - unaccountedBytes)
	return err
}

// runRead calls read, which uses r as its budget, until it has had enough memory. After an error, r is empty.
func (r *reservation) runRead(ctx context.Context, read func() error) error {
	defer r.releaseReader()
	for {
		err := r.tryRead(read)
		if err == nil {
			return nil
		}
		canRetry, needsExclusive := errors.Is(err, mvcc.ErrBudgetExceeded) && !r.isExclusive, r.usedBytes > r.memory.maxShareBytes
		if r.releaseMemory(); !canRetry {
			return err
		}
		if err := r.waitForMemory(ctx, needsExclusive); err != nil {
			return err
		}
	}
}

// waitForMemory makes the empty reservation exclusive, or gives it the largest share.
func (r *reservation) waitForMemory(ctx context.Context, needsExclusive bool) (err error) {
	m := r.memory
	boundedCtx, cancel := context.WithTimeout(ctx, m.timeout)
	defer cancel()
	defer time.AfterFunc(reclaimInterval, m.reclaimAbandoned).Stop()
	if needsExclusive {
		err = m.exclusive.Acquire(boundedCtx, 1)
		r.isExclusive = err == nil
	} else if err = m.readers.Acquire(boundedCtx, 1); err == nil {
		r.isReader = true
		if err = m.shared.Acquire(boundedCtx, int64(m.maxShareBytes)); err == nil {
			r.sharedBytes = m.maxShareBytes
		}
	}
	if err != nil && ctx.Err() == nil {
		return errResponseMemoryExhausted
	}
	return err
}

// reclaimAbandoned releases the reservations of closed connections. gRPC leaves their unsent buffers to the garbage
// collector, which on an idle member runs only every two minutes.
func (m *responseMemory) reclaimAbandoned() {
	if m.isReclaiming.CompareAndSwap(false, true) {
		runtime.GC()
		time.AfterFunc(reclaimInterval, func() { m.isReclaiming.Store(false) })
	}
}

// transferTo moves the reservation to message, and leaves r empty. Freeing the message's last buffer releases it.
func (r *reservation) transferTo(message mem.BufferSlice) mem.BufferSlice {
	moved := *r
	*r = reservation{memory: r.memory}
	if moved.isEmpty() {
		return message
	}
	last := &message[len(message)-1]
	tracker := &bufferTracker{reservation: &moved, buffer: *last}
	tracker.cleanup = runtime.AddCleanup(tracker, (*reservation).releaseMemory, &moved)
	data := (*last).ReadOnlyData()
	if cap(data) < minTrackedCapacityBytes {
		data = append(make([]byte, 0, minTrackedCapacityBytes), data...)
	}
	*last = mem.NewBuffer(&data, tracker)
	return message
}

// bufferTracker is the pool of one buffer, which tells it when gRPC frees that buffer.
type bufferTracker struct {
	mem.NopBufferPool
	reservation *reservation
	buffer      mem.Buffer
	cleanup     runtime.Cleanup
}

// Put implements mem.BufferPool.
func (t *bufferTracker) Put(*[]byte) {
	t.cleanup.Stop()
	t.buffer.Free()
	t.reservation.releaseMemory()
}
