package admission

import "time"

const (
	sampleInterval = 100 * time.Millisecond
	// The base latency follows a lower latency over about fallIntervalCount intervals, and a higher one over
	// riseIntervalCount. Beside background work it takes backgroundRiseIntervalCount: slowly, so that the work does not
	// hide its own effect, but surely, so that a delay with another cause does not hold it at the minimum share forever.
	fallIntervalCount           = 8
	riseIntervalCount           = 16
	backgroundRiseIntervalCount = 512
)

// sample describes the foreground writes that were applied in one interval.
type sample struct {
	endTime, duration time.Duration
	appliedCount      int
	meanLatency       time.Duration
}

// delaySignal measures the latency of writes, and separates it into a base latency and a queueing delay.
type delaySignal struct {
	// appliedCount and totalLatency cover the time since intervalStart.
	intervalStart time.Duration
	appliedCount  int
	totalLatency  time.Duration

	// writesPerSecond is a moving average over the intervals in which writes were applied.
	writesPerSecond float64
	// baseLatency is the usual latency of this cluster's disks and network, or zero before the first write.
	baseLatency time.Duration
	// pathLatency is the argument of SetPathLatency, and a lower bound of baseLatency.
	pathLatency time.Duration
	// queueingDelay is the excess of the last interval's mean latency over baseLatency.
	queueingDelay time.Duration
}

func (s *delaySignal) endInterval(now time.Duration) sample {
	ended := sample{endTime: now, duration: now - s.intervalStart, appliedCount: s.appliedCount}
	if s.appliedCount > 0 {
		ended.meanLatency = s.totalLatency / time.Duration(s.appliedCount)
		s.writesPerSecond = (s.writesPerSecond + float64(s.appliedCount)/ended.duration.Seconds()) / 2
	}
	s.queueingDelay = max(0, ended.meanLatency-s.baseLatency)
	s.intervalStart, s.appliedCount, s.totalLatency = now, 0, 0
	return ended
}

func (s *delaySignal) updateBaseLatency(ended sample, hadBackgroundWork bool) {
	// The limit keeps one stall from multiplying the base latency.
	difference := min(ended.meanLatency-s.baseLatency, s.baseLatency)
	switch {
	case ended.appliedCount == 0:
	case s.baseLatency == 0:
		s.baseLatency = min(ended.meanLatency, targetDelay/2) // The first write may have waited for an election.
	case difference < 0:
		s.baseLatency += difference / fallIntervalCount
	case hadBackgroundWork:
		s.baseLatency += difference / backgroundRiseIntervalCount
	default:
		s.baseLatency += difference / riseIntervalCount
	}
}

// countWritesIn returns the length of a queue that takes duration to serve.
func (s *delaySignal) countWritesIn(duration time.Duration) int {
	return int(s.writesPerSecond * duration.Seconds())
}
