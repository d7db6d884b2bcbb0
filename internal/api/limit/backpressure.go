package limit

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// Apply is behind once a committed entry has waited for maxApplyDelay, and until one has waited for less than half.
	maxApplyDelay             = 250 * time.Millisecond
	backpressureCheckInterval = 10 * time.Millisecond
	// After a pause, bulk work runs for the pause's duration divided by pausesPerRun. A connection that is no flood
	// empties its socket in that time, so its lease renewals wait for maxBackpressurePause at most.
	maxBackpressurePause = 300 * time.Millisecond
	pausesPerRun         = 4
)

// processLoad describes the shortages of the process.
type processLoad struct{ lacksProcessors, exceedsMemoryLimit bool }

func readProcessLoad() processLoad {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/gomaxprocs:threads"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) uint64 { return samples[index].Value.Uint64() }
	return processLoad{
		lacksProcessors: getValue(0) >= getValue(1), exceedsMemoryLimit: getValue(2)-getValue(3) > getValue(4),
	}
}

// backpressure pauses scans and the readers of busy connections while they take the processors that apply or the
// garbage collector needs. Go's scheduler has no priorities. See journal/resource-limits.md.
type backpressure struct {
	getStatus     func() status.Status
	readLoad      func() processLoad
	pausedSeconds prometheus.Counter
	// nextCheckOffset is relative to startTime.
	startTime       time.Time
	nextCheckOffset atomic.Int64

	mutex sync.Mutex // Guards the fields below, and is held during a pause.
	// sampledIndex was the commit index at sampleTime.
	sampledIndex   uint64
	sampleTime     time.Time
	wasApplyBehind bool
}

func newBackpressure(registerer prometheus.Registerer, getStatus func() status.Status) *backpressure {
	return &backpressure{
		getStatus: getStatus, readLoad: readProcessLoad, startTime: time.Now(),
		pausedSeconds: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "revstore_backpressure_seconds_total",
			Help: "Time that scans and busy connections were paused for apply or the garbage collector.",
		}),
	}
}

func (b *backpressure) isCheckDue() bool {
	return int64(time.Since(b.startTime)) >= b.nextCheckOffset.Load()
}

// pauseIfDue is called after each piece of bulk work.
func (b *backpressure) pauseIfDue() {
	if !b.isCheckDue() {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isCheckDue() {
		return
	}
	var pause time.Duration
	for pauseStart := time.Now(); pause < maxBackpressurePause; pause = time.Since(pauseStart) {
		isApplyBehind, load := b.sampleApplyDelay(), b.readLoad()
		// The pause itself frees the processors, so only its start depends on them.
		if !isApplyBehind && !load.exceedsMemoryLimit || pause == 0 && !load.lacksProcessors {
			break
		}
		time.Sleep(backpressureCheckInterval)
	}
	b.pausedSeconds.Add(pause.Seconds())
	b.nextCheckOffset.Store(int64(time.Since(b.startTime) + max(pause/pausesPerRun, backpressureCheckInterval)))
}

// sampleApplyDelay ignores a starting member, whose delay is not caused by its clients.
func (b *backpressure) sampleApplyDelay() (isBehind bool) {
	member, delay := b.getStatus(), time.Since(b.sampleTime)
	if member.AppliedIndex >= b.sampledIndex {
		b.wasApplyBehind = b.wasApplyBehind && delay >= maxApplyDelay/2
		b.sampledIndex, b.sampleTime = member.CommitIndex, time.Now()
	} else if delay >= maxApplyDelay {
		b.wasApplyBehind = true
	}
	return b.wasApplyBehind && !member.IsStarting
}
