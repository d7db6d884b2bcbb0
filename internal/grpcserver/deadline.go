package grpcserver

import "time"

// minDeadlineCheckInterval bounds the rate of expireIncompleteCalls, which visits every stream of a connection.
const minDeadlineCheckInterval = 20 * time.Millisecond

// deadlineState enforces the deadlines of the unary calls that wait for their request, and so have no handler. Every
// call does that for a moment, so the calls of a connection share one timer, which few of them have to reset.
type deadlineState struct {
	timer *time.Timer
	// checkTime is when timer fires, or zero.
	checkTime time.Time
}

// scheduleCheck ignores a zero deadline.
func (d *deadlineState) scheduleCheck(deadline time.Time) {
	if deadline.IsZero() || d.hasCheckBy(deadline) {
		return
	}
	now := time.Now()
	delay := max(deadline.Sub(now), minDeadlineCheckInterval)
	if checkTime := now.Add(delay); !d.hasCheckBy(checkTime) {
		d.checkTime = checkTime
		d.timer.Reset(delay)
	}
}

func (d *deadlineState) hasCheckBy(deadline time.Time) bool {
	return !d.checkTime.IsZero() && !d.checkTime.After(deadline)
}

// expireIncompleteCalls takes the mutex.
func (c *connection) expireIncompleteCalls() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.deadlines.checkTime = time.Time{}
	for _, stream := range c.streams {
		switch {
		case !stream.isIncomplete:
		case stream.isExpired():
			stream.failCall(errDeadlineExceeded)
		default:
			c.deadlines.scheduleCheck(stream.deadline)
		}
	}
}
