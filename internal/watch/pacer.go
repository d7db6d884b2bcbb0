package watch

import (
	"sync/atomic"
	"time"
)

const (
	// sendInterval is the inverse of the rate of sends that a member makes without delay. A send costs a system call
	// and several wake-ups at both ends, far more than an additional event in it.
	sendInterval = 80 * time.Microsecond
	// singleEventInterval replaces sendInterval for a send of at most one event. Waiting merges little on such a stream,
	// so with the full interval, 200 of them would delay every stream by maxSendDelay for a small saving.
	singleEventInterval = 30 * time.Microsecond
	// maxBurst is how much unused time a schedule keeps for later work.
	maxBurst = 20 * time.Millisecond
	// maxSendDelay bounds the latency that coalescing adds.
	maxSendDelay = 10 * time.Millisecond
	// blockInterval is the time that a block of a busy range covers.
	blockInterval = 20 * time.Millisecond
)

// Pacer limits the rate of sends over all streams of a member, so that events coalesce under load. A stream waits
// after a send, not before it, so the first event after an idle period is never delayed. The zero value is ready for
// concurrent use.
type Pacer struct {
	sends schedule
}

// ReserveSend records a send of eventCount events at monotonic time now, and returns how long its stream should wait
// before the next.
func (p *Pacer) ReserveSend(now time.Duration, eventCount int) time.Duration {
	if eventCount <= 1 {
		return p.sends.reserveTime(now, singleEventInterval, maxSendDelay)
	}
	return p.sends.reserveTime(now, sendInterval, maxSendDelay)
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
