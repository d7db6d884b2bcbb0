package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/voskar-cloud/revstore/internal/clock"
)

const (
	defaultWindowCount = 1024
	// The window holds the writes that are applied in burstDelay, from minWindowCount to the largest window.
	minWindowCount = 128
	// The largest window also holds the writes of pathLatencyFactor times the network's latency, up to maxWindowFactor
	// times Config.WindowCount.
	pathLatencyFactor = 1.5
	maxWindowFactor   = 8
	// windowBytes is to large commands what Config.WindowCount is to small ones.
	windowBytes = 4 << 20
	// A queue of up to toleratedWindows is never an overload. maxWindows bounds the pending proposals of each class.
	toleratedWindows = 2
	maxWindows       = 16
	// One of excessPerAdmission excess unread calls is admitted, so that writes complete even if the readers never catch up.
	excessPerAdmission = 8
	// A count of unread calls expires after maxUnreadAge: it may be too high, or their client may have disconnected.
	maxUnreadAge = time.Second
)

// Config configures a Controller. A zero field selects its default.
type Config struct {
	Clock clock.Clock
	// Sleep suspends a background step. The default is time.Sleep.
	Sleep func(time.Duration)
	// WindowCount is the number of foreground writes that a member has in the log at most, if the members are close
	// to each other. The limits on its queue are multiples of it.
	WindowCount int
	Registerer  prometheus.Registerer
}

// Controller is the admission controller of one server. It is safe for concurrent use. Every parameter named now is a
// monotonic time of Config.Clock, and every pendingCount the number of incomplete proposals of the method's class.
type Controller struct {
	config  Config
	metrics metrics
	// These let AdmitHeaders and HasWindowSpace work without the mutex. hasRefused covers the current interval.
	isQueueFull, hasRefused atomic.Bool
	windowCount, limit      atomic.Int64
	// extraWindowBytes is to windowBytes what the share of the network's latency is to Config.WindowCount.
	extraWindowBytes atomic.Int64
	// unreadCount is the number of calls that are known to wait in sockets. Writes are refused while it exceeds limit.
	unreadCount atomic.Int64
	// unreadExpiry is the monotonic time from which unreadCount is invalid.
	unreadExpiry atomic.Int64

	fairness fairnessState

	mutex        sync.Mutex // Guards the fields below.
	pendingCount int
	signal       delaySignal
	overload     overloadDetector
	background   backgroundShare
}

// NewController returns a Controller without load.
func NewController(config Config) *Controller {
	config.Clock = cmp.Or[clock.Clock](config.Clock, clock.System{})
	config.WindowCount = cmp.Or(config.WindowCount, defaultWindowCount)
	if config.Sleep == nil {
		config.Sleep = time.Sleep
	}
	now := config.Clock.ReadMonotonic()
	c := &Controller{
		config: config, signal: delaySignal{intervalStart: now}, overload: overloadDetector{maxCount: maxWindows * config.WindowCount},
		background: backgroundShare{share: initialShare, endTime: now},
	}
	c.updateWindow()
	c.registerMetrics()
	return c
}

// SetUnreadCount reports the calls that wait in the sockets. A member that is short of processors has its queue there.
func (c *Controller) SetUnreadCount(unreadCount int) {
	now := c.config.Clock.ReadMonotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreadExpiry.Store(int64(now + maxUnreadAge))
	c.unreadCount.Store(int64(unreadCount))
	c.setPendingCount(now, c.pendingCount)
}

// AdmitHeaders is called for every call, and reports whether it is worth decoding. It takes no lock.
func (c *Controller) AdmitHeaders(isWrite bool) bool {
	isExcess := false
	if c.unreadCount.Load() > 0 && !c.hasUnreadCountExpired(c.config.Clock.ReadMonotonic()) {
		remainingCount := c.unreadCount.Add(-1)
		isExcess = remainingCount > c.limit.Load() && remainingCount%excessPerAdmission != 0
	}
	if !isWrite || !isExcess && !c.isQueueFull.Load() {
		return true
	}
	c.recordRefusal()
	return false
}

func (c *Controller) hasUnreadCountExpired(now time.Duration) bool {
	return int64(now) >= c.unreadExpiry.Load()
}

func (c *Controller) recordRefusal() {
	c.hasRefused.Store(true)
	c.metrics.foreground.refused.Inc()
}

// AdmitCritical reports whether a critical proposal may join the queue.
func (c *Controller) AdmitCritical(pendingCount int) bool {
	if pendingCount >= maxWindows*c.config.WindowCount {
		c.metrics.critical.refused.Inc()
		return false
	}
	c.metrics.critical.admitted.Inc()
	return true
}

// QueueState describes the incomplete foreground proposals of a member.
type QueueState struct {
	PendingCount int
	// ReleasedCount and ReleasedBytes cover those that no longer wait for the window.
	ReleasedCount, ReleasedBytes int
}

// HasWindowSpace reports whether another foreground proposal may be sent to the leader.
func (c *Controller) HasWindowSpace(queue QueueState) bool {
	return queue.ReleasedCount < int(c.windowCount.Load()) &&
		queue.ReleasedBytes < windowBytes+int(c.extraWindowBytes.Load())
}

// HasExcess reports whether queue exceeds the limit of an overload, and has a proposal that waits for the window.
func (c *Controller) HasExcess(queue QueueState) bool {
	return queue.PendingCount > max(queue.ReleasedCount, int(c.limit.Load()))
}

// RecordDrop counts an admitted proposal that was removed as excess, or because its caller has cancelled.
func (c *Controller) RecordDrop() { c.metrics.droppedProposals.Inc() }

// AdmitForeground reports whether a write may join queue. hasMemory is false if the queue's memory budget is exhausted.
func (c *Controller) AdmitForeground(now time.Duration, queue QueueState, hasMemory bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceTime(now)
	c.setPendingCount(now, queue.PendingCount)
	switch {
	case c.isQueueFull.Load() || !hasMemory:
		c.isQueueFull.Store(queue.PendingCount > 0) // RecordDepartures clears it.
		c.recordRefusal()
		return false
	case c.HasWindowSpace(queue):
		c.metrics.foreground.admitted.Inc()
	default:
		c.metrics.foreground.delayed.Inc()
	}
	return true
}

// RecordDepartures is called after foreground proposals have left the queue. appliedCount of them were applied, with
// latencies that add up to totalLatency.
func (c *Controller) RecordDepartures(pendingCount, appliedCount int, totalLatency time.Duration) {
	now := c.config.Clock.ReadMonotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceTime(now)
	c.signal.appliedCount += appliedCount
	c.signal.totalLatency += totalLatency
	c.setPendingCount(now, pendingCount)
}

func (c *Controller) setPendingCount(now time.Duration, pendingCount int) {
	if c.hasUnreadCountExpired(now) && c.unreadCount.Load() > 0 {
		c.unreadCount.Store(0)
	}
	unreadCount := int(c.unreadCount.Load())
	c.pendingCount = pendingCount
	c.overload.recordQueueLength(now, pendingCount+unreadCount)
	limit := c.overload.getLimit(&c.signal)
	// A store would invalidate the cache line of every connection's reader.
	if int64(limit) != c.limit.Load() {
		c.limit.Store(int64(limit))
	}
	storeIfChanged(&c.isQueueFull, pendingCount >= limit)
}

// advanceTime ends the current interval if it is due.
func (c *Controller) advanceTime(now time.Duration) {
	if now-c.signal.intervalStart < sampleInterval {
		return
	}
	ended := c.signal.endInterval(now)
	c.overload.addSample(ended, &c.signal, c.hasRefused.Swap(false))
	hadBackgroundWork := c.background.addSample(ended, c.signal.baseLatency)
	if !c.overload.isCongested() {
		c.signal.updateBaseLatency(ended, hadBackgroundWork)
	}
	if ended.appliedCount > 0 {
		c.signal.baseLatency = max(c.signal.baseLatency, min(c.signal.pathLatency, ended.meanLatency))
	}
	c.updateWindow()
}

func (c *Controller) updateWindow() {
	extraCount := int(pathLatencyFactor * float64(c.signal.countWritesIn(c.signal.pathLatency)))
	extraCount = min(extraCount, (maxWindowFactor-1)*c.config.WindowCount)
	c.overload.windowCount = c.config.WindowCount + extraCount
	c.windowCount.Store(int64(min(max(c.signal.countWritesIn(burstDelay), minWindowCount), c.overload.windowCount)))
	c.extraWindowBytes.Store(int64(extraCount) * windowBytes / int64(c.config.WindowCount))
}

// SetPathLatency sets the duration of the network round trips that a write needs. The latency of the writes themselves
// cannot tell distance from a queue.
func (c *Controller) SetPathLatency(latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.signal.pathLatency = latency
}

// ResetCongestion states that the queue has grown for a reason that is about to end, such as a slow leader.
func (c *Controller) ResetCongestion() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.overload.initialCount, c.overload.growthCount = 0, 0
}

// GetBackgroundDelay returns the time until the next step of background work may start.
func (c *Controller) GetBackgroundDelay() time.Duration {
	now := c.config.Clock.ReadMonotonic()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(0, c.background.endTime-now)
}

// Step is a piece of background work in progress.
type Step struct {
	// controller is nil if the step is exempt.
	controller *Controller
	activity   Activity
	startTime  time.Duration
}

// StartStep waits until the background share allows more work, for at most maxBackgroundDelay. The caller limits the
// number of its concurrent steps.
func (c *Controller) StartStep(activity Activity) Step {
	delay := c.GetBackgroundDelay()
	if delay > 0 {
		c.metrics.background.delayed.Inc()
		c.config.Sleep(delay)
	} else {
		c.metrics.background.admitted.Inc()
	}
	return Step{controller: c, activity: activity, startTime: c.config.Clock.ReadMonotonic()}
}

// StartExemptStep returns a step that has not waited and is not charged, for work that must keep up with the writes.
func (c *Controller) StartExemptStep() Step {
	c.metrics.exemptSteps.Inc()
	return Step{}
}

// FinishStep charges the step's duration to the background share, and the sending of its sentBytes of output.
func (s Step) FinishStep(sentBytes int) {
	c := s.controller
	if c == nil {
		return
	}
	now := c.config.Clock.ReadMonotonic()
	cost := now - s.startTime + time.Duration(sentBytes)*sendTimePerByte
	c.metrics.backgroundSeconds.WithLabelValues(string(s.activity)).Add(cost.Seconds())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceTime(now)
	c.background.chargeCost(s.startTime, now, cost)
}

// WaitToSend is a step that only sends. The time for which a slow receiver then blocks the caller is no load.
func (c *Controller) WaitToSend(activity Activity, sizeBytes int) {
	c.StartStep(activity).FinishStep(sizeBytes)
}
