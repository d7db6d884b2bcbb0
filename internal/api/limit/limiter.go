// Package limit bounds what the calls of a server use: the memory of requests and responses, running scans, the cost of
// pending writes, and the time of the connections' readers. It disconnects stalled clients whose memory others need.
package limit

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
)

// Config has the fields of api.Config that the limiters need.
type Config struct {
	Memory                       membudget.Budget
	Admission                    *admission.Controller
	StallTimeout, RequestTimeout time.Duration
	Registry                     prometheus.Registerer
	GetStatus                    func() status.Status
}

// Limiter bounds the memory of requests, that of responses from the start of the read until gRPC has sent them,
// and the number of running scans. See journal/memory-budget.md.
//
// A read takes memory and a slot as it grows, without waiting. If that fails, it frees everything, waits, and starts
// again. So a waiting read holds neither a view nor a part of its response.
type Limiter struct {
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
	requests              *memoryPool
}

// NewLimiter registers the metrics of the result.
func NewLimiter(config Config) *Limiter {
	return &Limiter{
		maxUnscheduledScanCount: int64(unscheduledScansPerProcessor * runtime.GOMAXPROCS(0)),
		maxWaitingResultBytes:   config.Memory.GetBytes(membudget.ApplyResults),
		pools:                   newResponsePools(config), slots: newScanSlots(), controller: config.Admission,
		stalls: newStallPolicy(config), timeout: config.RequestTimeout,
		requests:     newMemoryPool(config, "requests", membudget.Requests, 1),
		backpressure: newBackpressure(config.Registry, config.GetStatus),
		waitingReads: promauto.With(config.Registry).NewGauge(prometheus.GaugeOpts{
			Name: "revstore_reads_waiting", Help: "Reads that wait for memory or for other scans.",
		}),
	}
}

// GetMaxRequestBytes returns the size of the memory for requests.
func (l *Limiter) GetMaxRequestBytes() int { return l.requests.maxMessageBytes }

// TryChargeRequest makes memory hold sizeBytes of the memory for requests. A failure counts against stalled clients.
func (l *Limiter) TryChargeRequest(memory *Allocation, sizeBytes int) bool {
	isCharged := memory.tryGrow(l.requests, sizeBytes)
	if !isCharged {
		l.requests.refusalCount.Add(1)
	}
	return isCharged
}

// TryChargeResponse makes memory hold sizeBytes of the memory for large responses, if that needs no wait.
func (l *Limiter) TryChargeResponse(memory *Allocation, sizeBytes int) bool {
	return memory.tryGrow(l.pools[largeClass], sizeBytes)
}

// PauseIfDue is called after each piece of bulk work, and waits while apply or the garbage collector lacks processors.
func (l *Limiter) PauseIfDue() { l.backpressure.pauseIfDue() }

// GetMaxResponseBytes returns the size of the memory for large responses.
func (l *Limiter) GetMaxResponseBytes() int { return l.pools[largeClass].maxMessageBytes }

// NewTooLargeError returns the error of a response above GetMaxResponseBytes.
func (l *Limiter) NewTooLargeError() error {
	if l.GetMaxResponseBytes() == mvcc.MaxResponseBytes {
		return mvcc.ErrBudgetExceeded
	}
	return grpcstatus.Errorf(codes.ResourceExhausted,
		"revstore: range response needs more than %s of memory: "+
			"set a limit, use RangeStream, or raise the member's memory budget",
		humanize.IBytes(uint64(l.GetMaxResponseBytes())))
}
