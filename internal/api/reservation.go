package api

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const maxReservationStepBytes = 256 << 10

var errResponseMemoryExhausted = grpcstatus.Error(codes.ResourceExhausted,
	"revstore: too many large responses are in progress: retry, or set a lower limit")

// readLimiter bounds the memory of responses, from the start of the read until gRPC has sent them, and the number of
// running scans. See journal/memory-budget.md.
//
// A read takes memory and a slot as it grows, without waiting. If that fails, it frees everything, waits, and starts
// again. So a waiting read holds neither a view nor a part of its response.
type readLimiter struct {
	pools        [classCount]*memoryPool
	slots        scanSlots
	controller   *admission.Controller
	backpressure *backpressure
	stalls       *stallPolicy
	timeout      time.Duration
	waitingReads prometheus.Gauge
	// runningScanCount is the number of attempts that have reported work and not ended.
	runningScanCount        atomic.Int64
	maxUnscheduledScanCount int64
	// waitingResultBytes is the size of the results of writes that wait for a reservation.
	waitingResultBytes    atomic.Int64
	maxWaitingResultBytes int
	// readAheadSlots bound the chunks that all range streams have read ahead.
	readAheadSlots *semaphore.Weighted
	// gatewayCalls maps each value of rpcmeta.GatewayCallKey that is in use to its *gatewayCall.
	gatewayCalls sync.Map
}

func newReadLimiter(config Config, stalls *stallPolicy) *readLimiter {
	return &readLimiter{
		maxUnscheduledScanCount: int64(unscheduledScansPerProcessor * runtime.GOMAXPROCS(0)),
		maxWaitingResultBytes:   config.Memory.GetBytes(membudget.ApplyResults),
		pools:                   newResponsePools(config), slots: newScanSlots(), controller: config.Admission, stalls: stalls, timeout: config.RequestTimeout,
		readAheadSlots: newReadAheadSlots(config.Memory),
		backpressure:   newBackpressure(config.Registry, config.Backend.GetStatus),
		waitingReads: promauto.With(config.Registry).NewGauge(prometheus.GaugeOpts{
			Name: "revstore_reads_waiting", Help: "Reads that wait for memory or for other scans.",
		}),
	}
}

// reservation is the memory and the slot of one read. It implements mvcc.Budget.
type reservation struct {
	limiter *readLimiter
	// ctx is that of the call.
	ctx    context.Context
	memory allocation
	scan   scanTicket
	// isScanning is set while the current attempt is a part of runningScanCount.
	isScanning bool
	// usedBytes is what the current attempt has asked for.
	usedBytes int
	// required is what the next attempt needs, once memory was refused.
	required allocation
	// gateway is set for a call of the JSON gateway.
	gateway *gatewayCall
}

func (l *readLimiter) newReservation(ctx context.Context) *reservation {
	return &reservation{limiter: l, ctx: ctx, gateway: l.findGatewayCall(ctx)}
}

// getCopyCount returns the memory that each byte of the response takes.
func (r *reservation) getCopyCount() int {
	if r.gateway != nil {
		return gatewayCopyCount
	}
	return 1
}

func (r *reservation) AddWork(work int) error {
	if !r.isScanning {
		r.isScanning = true
		isExcess := r.limiter.runningScanCount.Add(1) > r.limiter.maxUnscheduledScanCount
		r.scan.needsSlot = r.scan.needsSlot || isExcess
	}
	previousWork := r.scan.work
	if !r.scan.addWork(&r.limiter.slots, work) {
		return mvcc.ErrBudgetExceeded
	}
	if r.scan.work/unscheduledWork == previousWork/unscheduledWork {
		return nil
	}
	r.memory.recordStep()
	r.limiter.backpressure.pauseIfDue()
	r.scan.advanceStep(r.limiter.controller)
	return r.ctx.Err()
}

func (r *reservation) Reserve(sizeBytes int) bool {
	sizeBytes *= r.getCopyCount()
	r.usedBytes += sizeBytes
	if r.usedBytes <= max(r.memory.sizeBytes, mvcc.UnaccountedBytes) {
		return true
	}
	// The large pool is entered only by a new attempt, which may first measure its response.
	candidates := r.limiter.pools[:largeClass]
	if r.isLarge() {
		candidates = r.limiter.pools[largeClass:]
	}
	grownBytes := r.usedBytes + min(r.usedBytes/2, maxReservationStepBytes)
	for _, pool := range candidates {
		if r.usedBytes <= pool.maxMessageBytes && r.memory.tryGrow(pool, min(grownBytes, pool.maxMessageBytes)) {
			return true
		}
	}
	r.required = r.limiter.estimateAllocation(r.usedBytes, r.usedBytes-sizeBytes)
	return false
}

// estimateAllocation returns the memory for a read that has reached usedBytes. A large one may grow by growthBytes.
func (l *readLimiter) estimateAllocation(usedBytes, growthBytes int) allocation {
	for _, pool := range l.pools[:largeClass] {
		if usedBytes <= pool.maxMessageBytes {
			return allocation{pool, pool.maxMessageBytes}
		}
	}
	return allocation{l.pools[largeClass], min(usedBytes+growthBytes, l.getMaxResponseBytes())}
}

func (l *readLimiter) getMaxResponseBytes() int { return l.pools[largeClass].maxMessageBytes }

func (l *readLimiter) newTooLargeError() error {
	if l.getMaxResponseBytes() == mvcc.MaxResponseBytes {
		return mvcc.ErrBudgetExceeded
	}
	return grpcstatus.Errorf(codes.ResourceExhausted,
		"revstore: range response needs more than %s of memory: set a limit, use RangeStream, or raise the member's memory budget",
		humanize.IBytes(uint64(l.getMaxResponseBytes())))
}

func (r *reservation) isLarge() bool { return r.memory.pool == r.limiter.pools[largeClass] }

func (r *reservation) releaseMemory() { r.memory.shrinkTo(0) }

// tryRead calls read, which uses r as its budget, once. After an error, r holds nothing.
func (r *reservation) tryRead(read func() error) error {
	r.usedBytes, r.scan.work = 0, 0
	err := read()
	if r.isScanning {
		r.isScanning = false
		r.limiter.runningScanCount.Add(-1)
	}
	r.scan.finishSteps()
	r.scan.releaseSlot(&r.limiter.slots)
	r.memory.shrinkTo(r.usedBytes)
	if err != nil {
		r.releaseMemory()
	}
	return err
}

// runRead calls read, which uses r as its budget, until it has had enough memory and its slot. After an error, r holds
// nothing.
func (r *reservation) runRead(read func() error) error { return r.retryRead(r.tryRead(read), read) }

// retryRead continues runRead after an attempt that returned err.
func (r *reservation) retryRead(err error, read func() error) error {
	for errors.Is(err, mvcc.ErrBudgetExceeded) {
		if r.usedBytes > r.limiter.getMaxResponseBytes() {
			return r.limiter.newTooLargeError()
		}
		err = r.waitForResources()
		if err != nil {
			r.scan.releaseSlot(&r.limiter.slots)
			r.releaseMemory()
			return err
		}
		err = r.tryRead(read)
	}
	return err
}

// completeWrite is runRead for the response of an applied write. getHeldBytes returns what stays in memory during a wait.
func (r *reservation) completeWrite(getHeldBytes func() int, read func() error) error {
	err := r.tryRead(read)
	if errors.Is(err, mvcc.ErrBudgetExceeded) {
		heldBytes := getHeldBytes()
		otherBytes := int(r.limiter.waitingResultBytes.Add(int64(heldBytes))) - heldBytes
		defer r.limiter.waitingResultBytes.Add(-int64(heldBytes))
		if heldBytes > mvcc.UnaccountedBytes && otherBytes >= r.limiter.maxWaitingResultBytes {
			err = errResponseMemoryExhausted
		}
		err = r.retryRead(err, read)
	}
	if err != nil {
		return newUnreturnedResultError(err)
	}
	return nil
}

func newUnreturnedResultError(cause error) error {
	return grpcstatus.Errorf(codes.Unknown, "revstore: the transaction was applied, but its ranges cannot be returned: %s", grpcstatus.Convert(cause).Message())
}

// waitForResources acquires in one order, which rules out a deadlock: the large pool, the slots of longer scans, the
// other pools, the slots of small scans. What small reads need is thus never held during a wait for longer ones.
func (r *reservation) waitForResources() (err error) {
	r.limiter.waitingReads.Inc()
	defer r.limiter.waitingReads.Dec()
	if r.scan.class != smallClass && r.required.pool != r.limiter.pools[largeClass] {
		err = r.scan.waitForSlot(r.ctx, &r.limiter.slots)
		if err != nil {
			return err
		}
	}
	if r.required.pool != nil {
		r.memory, err = r.required.pool.waitForAllocation(r.ctx, r.required.sizeBytes, r.limiter.timeout)
		if err != nil {
			return err
		}
	}
	return r.scan.waitForSlot(r.ctx, &r.limiter.slots)
}

// readWithBudget returns the response of read, which may be called several times, and the reservation that holds it.
func readWithBudget[Response any](
	ctx context.Context, s *service, read func(*reservation) (Response, error),
) (response Response, budget *reservation, err error) {
	budget = s.reads.newReservation(ctx)
	err = budget.runRead(func() (err error) {
		response, err = read(budget)
		return err
	})
	return response, budget, err
}

// serveRead returns the response of a linearizable read, for a handler of replaceHandler.
func (s *service) serveRead(ctx context.Context, read func(*reservation) (any, error)) (any, error) {
	err := s.prepareRead(ctx, false)
	if err != nil {
		return nil, err
	}
	response, budget, err := readWithBudget(ctx, s, read)
	if err != nil {
		return nil, err
	}
	return s.encodeIfReserved(response, budget)
}
