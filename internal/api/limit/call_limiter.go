package limit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/admission"
)

// The readers yield after workPerYield. A refused call counts as one unit, and an admitted one as admissionWork.
const (
	workPerYield  = 16384
	admissionWork = 16
)

// The sockets are examined only after a reader has waited minReaderDelay, which shows a shortage of processors.
const minReaderDelay = time.Millisecond

// While readers of small writes are favored, the other readers with a backlog yield after largeCallsPerYield calls.
const largeCallsPerYield = 4

// CallLimiter admits calls on the readers of all connections. See journal/overload.md.
type CallLimiter struct {
	controller          *admission.Controller
	yields              prometheus.Counter
	estimateUnreadCalls func() int
	// work covers the calls since the last yield.
	work             atomic.Int64
	yieldMutex       sync.Mutex // Guards wasReaderDelayed.
	wasReaderDelayed bool
	// hadSmallBacklog is set if small writes have accumulated in a socket since the last yield. favorsSmallWrites is set
	// until the next yield if the readers were also delayed. See journal/large-write-cost.md.
	hadSmallBacklog, favorsSmallWrites atomic.Bool
	largeCallCount                     atomic.Int64
}

// NewCallLimiter takes that method of the grpcserver.Server.
func NewCallLimiter(config Config, estimateUnreadCalls func() int) *CallLimiter {
	return &CallLimiter{
		controller: config.Admission, estimateUnreadCalls: estimateUnreadCalls,
		yields: promauto.With(config.Registry).NewCounter(prometheus.CounterOpts{
			Name: "revstore_reader_yields_total",
			Help: "Times that the readers of all connections let the other goroutines run.",
		}),
	}
}

// AdmitHeaders reports whether a new call is admitted.
func (l *CallLimiter) AdmitHeaders(isWrite bool, client *admission.Client) bool {
	l.scheduleReader(isWrite, client)
	if !l.controller.AdmitHeaders(isWrite && !l.controller.IsExemptFromEarlyRefusal(client)) {
		l.work.Add(1)
		return false
	}
	l.work.Add(admissionWork)
	return true
}

// scheduleReader gives the processors to the readers of small writes first, while large writes have most of the bytes.
// The runtime's equal time slices would delay both alike.
func (l *CallLimiter) scheduleReader(isWrite bool, client *admission.Client) {
	hasBacklog := client != nil && client.HasInputBacklog.Load()
	if isWrite && client.IsLastWriteSmall() && l.controller.IsMostlyLarge() {
		if hasBacklog && !l.hadSmallBacklog.Load() {
			l.hadSmallBacklog.Store(true)
		}
		return
	}
	l.yieldIfDue()
	if hasBacklog && l.favorsSmallWrites.Load() && l.largeCallCount.Add(1)%largeCallsPerYield == 0 {
		runtime.Gosched()
	}
}

// yieldIfDue suspends the readers that call it until the runnable goroutines have had a turn. A reader with a
// backlog never blocks, so it uses whole time slices, and apply would wait behind them all.
func (l *CallLimiter) yieldIfDue() {
	if l.work.Load() < workPerYield {
		return
	}
	startTime := time.Now()
	l.yieldMutex.Lock()
	defer l.yieldMutex.Unlock()
	isDue := l.work.Load() >= workPerYield
	if isDue {
		runtime.Gosched()
		l.yields.Inc()
		l.work.Store(0)
	}
	l.wasReaderDelayed = l.wasReaderDelayed || time.Since(startTime) >= minReaderDelay
	if isDue {
		l.favorsSmallWrites.Store(l.hadSmallBacklog.Swap(false) && l.wasReaderDelayed)
	}
	if isDue && l.wasReaderDelayed {
		l.wasReaderDelayed = false
		l.controller.SetUnreadCount(l.estimateUnreadCalls())
	}
}
