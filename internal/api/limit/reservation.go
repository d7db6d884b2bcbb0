package limit

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const maxReservationStepBytes = 256 << 10

var errResponseMemoryExhausted = grpcstatus.Error(codes.ResourceExhausted,
	"revstore: too many large responses are in progress: retry, or set a lower limit")

// Reservation is the memory and the slot of one read. It implements mvcc.Budget.
type Reservation struct {
	limiter *Limiter
	// ctx is that of the call.
	ctx    context.Context
	memory Allocation
	scan   scanTicket
	// isScanning is set while the current attempt is a part of runningScanCount.
	isScanning bool
	// usedBytes is what the current attempt has asked for.
	usedBytes int
	// required is what the next attempt needs, once memory was refused.
	required Allocation
	// gateway is set for a call of the JSON gateway.
	gateway GatewayCall
}

// GatewayCopyCount is the memory of a message in the JSON gateway, in multiples of its received size. It is received,
// decoded, and encoded again.
const GatewayCopyCount = 3

// GatewayCall is the HTTP request behind a unary call of the JSON gateway.
type GatewayCall interface {
	// HoldMemory takes over memory until the end of the HTTP request, and leaves it empty.
	HoldMemory(memory *Allocation)
	// EstimateElementBytes returns what a response of method needs in addition to the size of encoded.
	EstimateElementBytes(method string, encoded []byte) int
}

// NewReservation returns an empty reservation for the call of ctx. gateway is nil unless that is the gateway's.
func (l *Limiter) NewReservation(ctx context.Context, gateway GatewayCall) *Reservation {
	return &Reservation{limiter: l, ctx: ctx, gateway: gateway}
}

// EstimateElementBytes returns what a forwarded response of method needs in addition to its encoded size. That is zero,
// and getEncoding is not called, unless r belongs to a call of the gateway.
func (r *Reservation) EstimateElementBytes(method string, getEncoding func() []byte) int {
	if r.gateway == nil {
		return 0
	}
	return r.gateway.EstimateElementBytes(method, getEncoding())
}

// HasMemory reports whether the response is large enough to be charged.
func (r *Reservation) HasMemory() bool { return r.memory.pool != nil }

// AdoptMemory moves memory to r, which has none, and leaves it empty.
func (r *Reservation) AdoptMemory(memory *Allocation) { r.memory, *memory = *memory, Allocation{} }

// ResetUsage lets the current attempt use the memory that it has reserved in advance.
func (r *Reservation) ResetUsage() { r.usedBytes = 0 }

// AddForwardedCalls tells waiters that callCount more calls hold the memory of r while an upstream server answers.
func (r *Reservation) AddForwardedCalls(callCount int64) { r.memory.addForwardedCalls(callCount) }

// StartDelivery moves the memory of r to the result, which the caller must free.
func (r *Reservation) StartDelivery() *Delivery {
	stream := grpcserver.GetStream(r.ctx)
	stream.MarkReserved()
	return r.limiter.StartDelivery(stream, &r.memory)
}

// ReserveBytes waits until r holds sizeBytes.
func (r *Reservation) ReserveBytes(sizeBytes int) error { return r.RunRead(r.newFixedRead(sizeBytes)) }

// ReserveResult makes r hold exactly a response that the upstream server has sent.
func (r *Reservation) ReserveResult(sizeBytes int) error {
	return r.CompleteWrite(func() int { return sizeBytes }, r.newFixedRead(sizeBytes))
}

// newFixedRead returns a read that only reserves sizeBytes.
func (r *Reservation) newFixedRead(sizeBytes int) func() error {
	return func() error {
		if r.Reserve(sizeBytes) {
			return nil
		}
		return mvcc.ErrBudgetExceeded
	}
}

// GetCopyCount returns the memory that each byte of the response takes.
func (r *Reservation) GetCopyCount() int {
	if r.gateway != nil {
		return GatewayCopyCount
	}
	return 1
}

// AddWork implements mvcc.Budget.
func (r *Reservation) AddWork(work int) error {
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

// Reserve implements mvcc.Budget.
func (r *Reservation) Reserve(sizeBytes int) bool {
	sizeBytes *= r.GetCopyCount()
	r.usedBytes += sizeBytes
	if r.usedBytes <= max(r.memory.sizeBytes, mvcc.UnaccountedBytes) {
		return true
	}
	// The large pool is entered only by a new attempt, which may first measure its response.
	candidates := r.limiter.pools[:largeClass]
	if r.IsLarge() {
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
func (l *Limiter) estimateAllocation(usedBytes, growthBytes int) Allocation {
	for _, pool := range l.pools[:largeClass] {
		if usedBytes <= pool.maxMessageBytes {
			return Allocation{pool, pool.maxMessageBytes}
		}
	}
	return Allocation{l.pools[largeClass], min(usedBytes+growthBytes, l.GetMaxResponseBytes())}
}

// IsLarge reports whether r holds memory for large responses.
func (r *Reservation) IsLarge() bool { return r.memory.pool == r.limiter.pools[largeClass] }

// ReleaseMemory returns all memory of r to its pool.
func (r *Reservation) ReleaseMemory() { r.memory.shrinkTo(0) }

// TryRead calls read, which uses r as its budget, once. After an error, r holds nothing.
func (r *Reservation) TryRead(read func() error) error {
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
		r.ReleaseMemory()
	}
	return err
}

// RunRead calls read, which uses r as its budget, until it has had enough memory and its slot. After an error, r holds
// nothing.
func (r *Reservation) RunRead(read func() error) error { return r.retryRead(r.TryRead(read), read) }

// retryRead continues RunRead after an attempt that returned err.
func (r *Reservation) retryRead(err error, read func() error) error {
	for errors.Is(err, mvcc.ErrBudgetExceeded) {
		if r.usedBytes > r.limiter.GetMaxResponseBytes() {
			return r.limiter.NewTooLargeError()
		}
		err = r.waitForResources()
		if err != nil {
			r.scan.releaseSlot(&r.limiter.slots)
			r.ReleaseMemory()
			return err
		}
		err = r.TryRead(read)
	}
	return err
}

// CompleteWrite is RunRead for the response of an applied write. getHeldBytes returns what stays in memory during a
// wait.
func (r *Reservation) CompleteWrite(getHeldBytes func() int, read func() error) error {
	err := r.TryRead(read)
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
		return NewUnreturnedResultError(err)
	}
	return nil
}

// NewUnreturnedResultError is the error of an applied write whose response cannot be returned because of cause.
func NewUnreturnedResultError(cause error) error {
	return grpcstatus.Errorf(
		codes.Unknown, "revstore: the transaction was applied, but its ranges cannot be returned: %s",
		grpcstatus.Convert(cause).Message(),
	)
}

// waitForResources acquires in one order, which rules out a deadlock: the large pool, the slots of longer scans, the
// other pools, the slots of small scans. What small reads need is thus never held during a wait for longer ones.
func (r *Reservation) waitForResources() (err error) {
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
