package limit

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

const (
	// ProgressStepBytes is what a client must transfer of a message within Config.StallTimeout.
	ProgressStepBytes     = 64 << 10
	stallChecksPerTimeout = 4
)

// stallPolicy holds what all deliveries share.
type stallPolicy struct {
	timeout, checkInterval time.Duration
	abortedMessages        prometheus.Counter
}

func newStallPolicy(config Config) *stallPolicy {
	return &stallPolicy{
		timeout:       config.StallTimeout,
		checkInterval: min(config.StallTimeout, config.RequestTimeout) / stallChecksPerTimeout,
		abortedMessages: promauto.With(config.Registry).NewCounter(prometheus.CounterOpts{
			Name: "revstore_stalled_messages_total",
			Help: "Messages whose connection was closed, because they held memory that others needed.",
		}),
	}
}

// ReserveRequest takes the memory of a large unary request. One that does not fit is refused: during a wait, the
// connection would have to buffer it all the same.
func (l *Limiter) ReserveRequest(stream *grpcserver.Stream, sizeBytes int) (release func(), err error) {
	var memory Allocation
	if !l.TryChargeRequest(&memory, min(sizeBytes, l.GetMaxRequestBytes())) {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return l.StartDelivery(stream, &memory).Free, nil
}

// Transfer is the client's side of a delivery. See the same methods of grpcserver.Stream.
type Transfer interface {
	GetProgress() (transferredBytes int, isWaiting bool)
	DisconnectClient()
}

// Delivery owns the memory of a message that is in transit. If the client stops transferring it while other calls need
// that memory, it closes the connection, which frees the client's other messages too.
//
// As a mem.Buffer it is empty, and ends a response.
type Delivery struct {
	mem.SliceBuffer
	policy *stallPolicy
	stream Transfer

	mutex             sync.Mutex // Guards the fields below.
	memory            Allocation
	timer             *time.Timer
	stalledCheckCount int
	// stepCount is the progress of the stream, and refusalCount that of the pool, at the last check.
	stepCount    int
	refusalCount int64
}

// StartDelivery takes over memory, and leaves it empty.
func (l *Limiter) StartDelivery(stream Transfer, memory *Allocation) *Delivery {
	d := &Delivery{policy: l.stalls, stream: stream, memory: *memory}
	*memory = Allocation{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer = time.AfterFunc(d.policy.checkInterval, d.checkProgress)
	return d
}

// TryChargeRequest makes d hold at least sizeBytes of the memory of requests, if that needs no wait.
func (d *Delivery) TryChargeRequest(limiter *Limiter, sizeBytes int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.memory.pool == nil {
		d.timer.Reset(d.policy.checkInterval)
	}
	return sizeBytes <= d.memory.sizeBytes || limiter.TryChargeRequest(&d.memory, sizeBytes)
}

func (d *Delivery) checkProgress() {
	if !d.scheduleNextCheck(d.stream.GetProgress()) {
		d.policy.abortedMessages.Inc()
		d.stream.DisconnectClient()
		d.Free()
	}
}

// scheduleNextCheck returns false instead if the delivery must be aborted.
func (d *Delivery) scheduleNextCheck(transferredBytes int, isWaitingForClient bool) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.memory.pool == nil {
		return true
	}
	d.stalledCheckCount++
	if !isWaitingForClient || transferredBytes/ProgressStepBytes != d.stepCount {
		d.stalledCheckCount, d.stepCount = 0, transferredBytes/ProgressStepBytes
		d.memory.recordStep()
	}
	refusalCount := d.memory.pool.refusalCount.Load()
	isNeeded := d.memory.pool.waiterCount.Load() > 0 || refusalCount != d.refusalCount
	d.refusalCount = refusalCount
	if time.Duration(d.stalledCheckCount)*d.policy.checkInterval >= d.policy.timeout && isNeeded {
		return false
	}
	d.timer.Reset(d.policy.checkInterval)
	return true
}

// MarkReservedEnd implements grpcserver.ReservedEnd.
func (*Delivery) MarkReservedEnd() {}

// Free ends the delivery, and releases its memory.
func (d *Delivery) Free() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer.Stop()
	d.memory.shrinkTo(0)
}
