package watch

import (
	"sync/atomic"
	"time"
)

const (
	// The send interval is the inverse of the rate of sends that a member makes without delay. A send costs a system
	// call and several wake-ups at both ends, far more than an additional event in it. Each sampleInterval, the interval
	// moves by one step, upward if the contention is above maxSendContention.
	minSendInterval   = 80 * time.Microsecond
	maxSendInterval   = 200 * time.Microsecond
	sendIntervalStep  = 10 * time.Microsecond
	maxSendContention = 0.02
	// maxDelayIntervals bounds the latency that coalescing adds: 10 ms at minSendInterval.
	maxDelayIntervals = 125
	// maxBurst is how much unused time a schedule keeps for later work.
	maxBurst = 20 * time.Millisecond
	// maxSendDelay bounds that latency at any interval.
	maxSendDelay = 20 * time.Millisecond
	// blockInterval is the time that a block of a busy range covers.
	blockInterval = 20 * time.Millisecond
)

// Pacer limits the rate of sends over all streams of a member, so that events coalesce under load. A stream waits
// after a send, not before it, so the first event after an idle period is never delayed. It is safe for concurrent use.
type Pacer struct {
	measureContention func() float64
	sends             schedule
	intervalNanos     atomic.Int64
	// adjustmentNanos is the monotonic time at which intervalNanos was last adjusted.
	adjustmentNanos atomic.Int64
}

// NewPacer returns a pacer that coalesces more while measureContention, normally MeasureContention, is high.
func NewPacer(measureContention func() float64) *Pacer {
	pacer := &Pacer{measureContention: measureContention}
	pacer.intervalNanos.Store(int64(minSendInterval))
	return pacer
}

// ReserveSend records a send at monotonic time now, and returns how long its stream should wait before the next.
func (p *Pacer) ReserveSend(now time.Duration) time.Duration {
	interval, adjustmentNanos := time.Duration(p.intervalNanos.Load()), p.adjustmentNanos.Load()
	if now-time.Duration(adjustmentNanos) >= sampleInterval && p.adjustmentNanos.CompareAndSwap(adjustmentNanos, int64(now)) {
		if p.measureContention() > maxSendContention {
			interval = min(interval+sendIntervalStep, maxSendInterval)
		} else {
			interval = max(interval-sendIntervalStep, minSendInterval)
		}
		p.intervalNanos.Store(int64(interval))
	}
	return p.sends.reserveTime(now, interval, min(maxDelayIntervals*interval, maxSendDelay))
}

// schedule is a rate limiter: each piece of work reserves the time that it would take at the limited rate.
type schedule struct {
	// endNanos is the monotonic time at which the reservations end.
	endNanos atomic.Int64
}

// reserveTime adds duration, and returns the time from now until all reservations end, which it limits to maxDelay.
func (s *schedule) reserveTime(now, duration, maxDelay time.Duration) time.Duration {
	for {
		previous := s.endNanos.Load()
		end := min(max(time.Duration(previous), now-maxBurst)+duration, now+maxDelay)
		if s.endNanos.CompareAndSwap(previous, int64(end)) {
			return max(0, end-now)
		}
	}
}

// GetBlockDelay is ReserveSend for streams that use blocks. They all resume at the same instants, because staggered
// streams would each end a block, and small blocks compress badly.
func GetBlockDelay(now time.Duration) time.Duration {
	return blockInterval - now%blockInterval
}
