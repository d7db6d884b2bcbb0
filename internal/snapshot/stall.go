package snapshot

import (
	"context"
	"sync"
	"time"
)

// StallMeter measures how long the concurrent requests to an HTTP source have waited without any receiving a byte.
type StallMeter struct {
	mutex     sync.Mutex
	waitCount int
	// startTime is that of the current stall. waitDuration covers the earlier times at which a request waited.
	startTime     time.Time
	waitDuration  time.Duration
	receivedBytes int64
}

type stallMeterKey struct{}

// WithStallMeter returns a context whose requests to an HTTP source are recorded in meter.
func WithStallMeter(ctx context.Context, meter *StallMeter) context.Context {
	return context.WithValue(ctx, stallMeterKey{}, meter)
}

func getStallMeter(ctx context.Context) *StallMeter {
	if meter, isSet := ctx.Value(stallMeterKey{}).(*StallMeter); isSet {
		return meter
	}
	return new(StallMeter)
}

// GetStall returns the duration of the current stall. It is zero while no request waits, as during local disk writes.
func (m *StallMeter) GetStall() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.waitCount == 0 {
		return 0
	}
	return time.Since(m.startTime)
}

// GetProgress returns the totals of the bytes that have arrived, and of the time for which a request has waited.
func (m *StallMeter) GetProgress() (receivedBytes int64, waitDuration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.waitCount == 0 {
		return m.receivedBytes, m.waitDuration
	}
	return m.receivedBytes, m.waitDuration + time.Since(m.startTime)
}

func (m *StallMeter) beginWait() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.waitCount == 0 {
		m.startTime = time.Now()
	}
	m.waitCount++
}

func (m *StallMeter) endWait(hasReceived bool, bodyBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitCount--
	m.receivedBytes += int64(bodyBytes)
	if now := time.Now(); hasReceived || m.waitCount == 0 {
		m.waitDuration, m.startTime = m.waitDuration+now.Sub(m.startTime), now
	}
}
