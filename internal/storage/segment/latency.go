package segment

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/clock"
)

// latencySampleCount is the number of successive syncs that must be slow for the disk to count as slow.
const latencySampleCount = 4

// latencyMeter estimates the duration of a sync that writes almost nothing. Engine.maintenanceMutex guards it.
type latencyMeter struct {
	// Without a clock, the latency is zero.
	clock       clock.Clock
	samples     [latencySampleCount]time.Duration
	sampleCount int
}

func (m *latencyMeter) startSample() (finishSample func()) {
	if m.clock == nil {
		return func() {}
	}
	startTime := m.clock.ReadMonotonic()
	return func() {
		m.samples[m.sampleCount%latencySampleCount] = m.clock.ReadMonotonic() - startTime
		m.sampleCount++
	}
}

func (m *latencyMeter) getLatency() time.Duration { return slices.Min(m.samples[:]) }
