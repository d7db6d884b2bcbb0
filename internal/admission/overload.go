package admission

import "time"

const (
	// A queue is long if it takes more than burstDelay to serve. In an overload it is held at targetDelay.
	burstDelay  = 250 * time.Millisecond
	targetDelay = 30 * time.Millisecond
	// A long queue is an overload once it has grown by 1/growthDivisor, and has grown in growthIntervalCount intervals. The
	// queue behind a stall shrinks as soon as it is served, and that of a client with bounded concurrency is constant.
	growthDivisor       = 8
	growthIntervalCount = 2
	// An overload ends after recoveryDuration without a refusal.
	recoveryDuration = 500 * time.Millisecond
	// The limit in an overload is at least the window divided by minLimitDivisor, which still fills batches.
	minLimitDivisor = 4
)

// overloadDetector sets the limit on pending foreground writes.
type overloadDetector struct {
	// windowCount is the largest window at the current distance, and maxCount the highest limit.
	windowCount, maxCount int
	// queueLength counts the pending writes and the unread calls, and peakCount the highest in this interval.
	queueLength, peakCount int
	// A congestion is a run of intervals in which the queue exceeds the window. Only those in which writes are applied count,
	// so a stall is at most one step of growth. initialCount is the peak of the first, or zero without a congestion.
	// growthCount later ones have raised highestCount.
	initialCount, highestCount, growthCount int

	isOverloaded    bool
	lastRefusalTime time.Duration
}

func (d *overloadDetector) recordQueueLength(now time.Duration, queueLength int) {
	d.queueLength, d.peakCount = queueLength, max(d.peakCount, queueLength)
	if queueLength >= d.maxCount {
		d.isOverloaded, d.lastRefusalTime = true, now
	}
}

func (d *overloadDetector) addSample(ended sample, signal *delaySignal, hasRefused bool) {
	switch {
	case d.isOverloaded || d.peakCount <= d.windowCount:
		d.initialCount, d.growthCount = 0, 0
	case ended.appliedCount == 0:
	case d.initialCount == 0:
		d.initialCount, d.highestCount = d.peakCount, d.peakCount
	case d.peakCount > d.highestCount:
		d.highestCount = d.peakCount
		d.growthCount++
	}
	d.peakCount = d.queueLength
	isLong := d.queueLength > max(toleratedWindows*d.windowCount, signal.countWritesIn(signal.baseLatency+burstDelay))
	isGrowing := d.growthCount >= growthIntervalCount && d.queueLength > d.initialCount+d.initialCount/growthDivisor
	if isLong && isGrowing || d.isOverloaded && hasRefused {
		d.isOverloaded, d.lastRefusalTime = true, ended.endTime-ended.duration+sampleInterval
	}
	d.isOverloaded = d.isOverloaded && (ended.endTime-d.lastRefusalTime < recoveryDuration || d.queueLength >= d.getLimit(signal))
}

func (d *overloadDetector) isCongested() bool { return d.isOverloaded || d.initialCount > 0 }

func (d *overloadDetector) getLimit(signal *delaySignal) int {
	if !d.isOverloaded {
		return d.maxCount
	}
	return min(max(signal.countWritesIn(signal.baseLatency+targetDelay), d.windowCount/minLimitDivisor, 1), d.maxCount)
}
