package watch

import (
	"runtime/metrics"
	"time"
)

const (
	// The processors are contended if more than maxDelayedFraction of the goroutines wait maxSchedulingDelay for one.
	// That includes the time in which the operating system runs other processes.
	maxSchedulingDelay = time.Millisecond
	maxDelayedFraction = 0.01
	// sampleWeight smooths the fraction over several samples, so that one garbage collection does not count.
	sampleWeight = 0.25
)

// schedulerMonitor reads the Go runtime's histogram of scheduling latency.
type schedulerMonitor struct {
	sample                   [1]metrics.Sample
	sampleTime               time.Time
	totalCount, delayedCount uint64
	delayedFraction          float64
}

// checkContention takes a sample, and reports whether the processors were contended in the last few.
func (m *schedulerMonitor) checkContention() bool {
	m.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(m.sample[:])
	histogram := m.sample[0].Value.Float64Histogram()
	var totalCount, delayedCount uint64
	for index, count := range histogram.Counts {
		if totalCount += count; histogram.Buckets[index] >= maxSchedulingDelay.Seconds() {
			delayedCount += count
		}
	}
	fraction := float64(delayedCount-m.delayedCount) / float64(max(totalCount-m.totalCount, 1))
	m.delayedFraction += sampleWeight * (fraction - m.delayedFraction)
	if time.Since(m.sampleTime) > idleTimeout {
		m.delayedFraction = 0
	}
	m.sampleTime, m.totalCount, m.delayedCount = time.Now(), totalCount, delayedCount
	return m.delayedFraction > maxDelayedFraction
}
