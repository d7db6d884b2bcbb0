package watch

import (
	"sync/atomic"
	"time"
)

const (
	// sendInterval is the inverse of the rate of sends that a member makes without delay. A send costs a system call
	// and several wake-ups at both ends, far more than an additional event in it.
	sendInterval = 80 * time.Microsecond
	// sendBurst is how far sends may run ahead of that rate.
	sendBurst = 20 * time.Millisecond
	// maxSendDelay bounds the latency that coalescing adds.
	maxSendDelay = 10 * time.Millisecond
	// blockInterval is the time that a block of a busy range covers.
	blockInterval = 10 * time.Millisecond
)

// Pacer limits the rate of sends over all streams of a member, so that events coalesce under load. A stream waits
// after a send, not before it, so the first event after an idle period is never delayed. The zero value is ready for
// concurrent use.
type Pacer struct {
	// scheduledNanos is the time at which the sends so far would have ended at the limited rate.
	scheduledNanos atomic.Int64
}

// ReserveSend records a send at monotonic time now, and returns how long its stream should wait before the next.
func (p *Pacer) ReserveSend(now time.Duration) time.Duration {
	for {
		previous := p.scheduledNanos.Load()
		scheduled := min(max(time.Duration(previous), now-sendBurst)+sendInterval, now+maxSendDelay)
		if p.scheduledNanos.CompareAndSwap(previous, int64(scheduled)) {
			return max(0, scheduled-now)
		}
	}
}

// GetBlockDelay is ReserveSend for streams that use blocks. They all resume at the same instants, because staggered
// streams would each end a block, and small blocks compress badly.
func GetBlockDelay(now time.Duration) time.Duration {
	return blockInterval - now%blockInterval
}
