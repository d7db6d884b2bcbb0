package watch

import (
	"runtime/metrics"
	"time"
)

const (
	// A goroutine counts as delayed if it waits maxSchedulingDelay for a processor. That includes the time in which the
	// operating system runs other processes.
	maxSchedulingDelay = time.Millisecond
	// sampleWeight smooths over several samples, so that one garbage collection does not count.
	sampleWeight = 0.25
	// minObservationRate is about what the runtime records per second at 8,000 writes/s. On a member that does less,
	// the few workers of a read would otherwise make up the whole fraction, and throttle that read indefinitely.
	minObservationRate = 5000
	// A sample that covers more than idleTimeout says nothing about the present.
	idleTimeout = time.Second
)

// schedulerMonitor reads the Go runtime's histogram of scheduling latency. It is not safe for concurrent use.
type schedulerMonitor struct {
	sample                   [1]metrics.Sample
	sampleTime               time.Time
	totalCount, delayedCount uint64
	delayedFraction          float64
}

// measureContention takes a sample, and returns the fraction of goroutines that were delayed in the last few. It is
// about 0.001 on a member with spare processors, and 0.1 on a saturated one.
func (s *schedulerMonitor) measureContention() float64 {
	s.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(s.sample[:])
	histogram := s.sample[0].Value.Float64Histogram()
	var totalCount, delayedCount uint64
	for index, count := range histogram.Counts {
		if totalCount += count; histogram.Buckets[index] >= maxSchedulingDelay.Seconds() {
			delayedCount += count
		}
	}
	elapsed := time.Since(s.sampleTime)
	fraction := float64(delayedCount-s.delayedCount) / max(float64(totalCount-s.totalCount), minObservationRate*elapsed.Seconds())
	if s.delayedFraction += sampleWeight * (fraction - s.delayedFraction); elapsed > idleTimeout {
		s.delayedFraction = 0
	}
	s.sampleTime, s.totalCount, s.delayedCount = time.Now(), totalCount, delayedCount
	return s.delayedFraction
}
