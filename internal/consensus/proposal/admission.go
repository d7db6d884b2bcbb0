package proposal

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

const (
	// maxPendingCount and membudget.PendingWrites bound the proposals of this member that are not applied yet. Because every
	// member is bounded, so are the leader's queue and the uncommitted log.
	maxPendingCount = 16384
	// A queue is congested if it has minCongestedCount proposals and the oldest has waited for minCongestedDelay.
	minCongestedCount = 2048
	minCongestedDelay = 250 * time.Millisecond
	// maxBurstDuration outlasts a failover. Congestion that continues, or recurs within that time, is an overload.
	maxBurstDuration = 1500 * time.Millisecond
)

// admission lets the proposal queue absorb a burst, and keeps it short in an overload. A long queue would add only
// delay there, and its goroutines and buffers would slow the member further. See journal/overload.md.
type admission struct {
	// Each proposal that finds the queue congested moves congestionEnd to maxBurstDuration after its arrival.
	congestionStart, congestionEnd time.Duration
}

// admitUrgentProposal has its own limit, which ordinary proposals cannot exhaust.
func (q *Queue) admitUrgentProposal() bool { return q.incompleteUrgentCount < maxPendingCount }

// admitProposal reports whether the queue accepts an ordinary proposal at the monotonic time now.
func (q *Queue) admitProposal(now time.Duration) bool {
	count := len(q.pending) - q.urgentCount
	if count >= maxPendingCount || q.pendingBytes >= q.memory.GetBytes(membudget.PendingWrites) {
		return false
	}
	if count < minCongestedCount || now-q.pending[0].startTime < minCongestedDelay {
		return true
	}
	if now >= q.congestionEnd {
		q.congestionStart = now
	}
	q.congestionEnd = now + maxBurstDuration
	return now-q.congestionStart < maxBurstDuration
}
