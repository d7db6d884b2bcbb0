// Package readindex shares Raft's ReadIndex rounds among the read barriers of one member.
package readindex

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	maxPendingReadCount = 65536
	// A context holds the process id and the round number.
	roundContextBytes = 8 + 8
	// While a round is in flight, the next starts after 1/roundsPerRoundTrip of the last round's duration, and at least
	// minRoundInterval. So a nearby leader gets no more rounds than without pipelining.
	roundsPerRoundTrip = 16
	minRoundInterval   = 2 * time.Millisecond
	// maxUnansweredCount bounds the rounds that a stalled link or leader accumulates.
	maxUnansweredCount = 2 * roundsPerRoundTrip
)

type read struct {
	// caller may be nil.
	caller    status.Caller
	callback  func(error)
	startTime time.Duration
	// firstRound is the number of the first round that the read has joined since the leader last changed, at joinTime.
	firstRound uint64
	joinTime   time.Duration
	// required is the read index with the term of the leader that confirmed it.
	required logentry.Position
	// skipsApply completes the read at its confirmation.
	skipsApply bool
}

// Queue shares ReadIndex rounds among reads. A read joins only a round that starts after it arrived, and the answer to
// any such round confirms it.
type Queue struct {
	config election.Config
	// processID is random per process, and makes the context of a round unique.
	processID uint64
	applied   logentry.Position

	waiting, inRound, confirmed []*read
	// isAwaitingAnswer reports that round number roundCount is in flight and has not timed out. No number is ever reused.
	isAwaitingAnswer bool
	roundCount       uint64
	roundStartTime   time.Duration
	// answeredRound is the highest that was answered or abandoned. roundDuration is that of the last answered one.
	answeredRound uint64
	roundDuration time.Duration
	// retryInterval doubles while rounds time out.
	retryInterval time.Duration
}

// NewQueue returns an empty Queue.
func NewQueue(config election.Config, processID uint64) *Queue {
	return &Queue{config: config, processID: processID}
}

// AddRead queues a read whose callback will be called exactly once, or returns request.ErrOverloaded.
func (q *Queue) AddRead(now time.Duration, caller status.Caller, callback func(error)) error {
	if len(q.waiting)+len(q.inRound)+len(q.confirmed) >= maxPendingReadCount {
		return request.ErrOverloaded
	}
	q.waiting = append(q.waiting, &read{caller: caller, callback: callback, startTime: now})
	return nil
}

// AddConfirmation is AddRead for a caller that does not wait until the read index is applied.
func (q *Queue) AddConfirmation(now time.Duration, caller status.Caller, callback func(error)) error {
	err := q.AddRead(now, caller, callback)
	if err == nil {
		q.waiting[len(q.waiting)-1].skipsApply = true
	}
	return err
}

// StartRound returns the context of a new round, or nil if none is due.
func (q *Queue) StartRound(now time.Duration) []byte {
	if len(q.waiting)+len(q.inRound) == 0 || q.isAwaitingAnswer && !q.canPipelineRound(now) {
		return nil
	}
	q.roundCount++
	q.isAwaitingAnswer, q.roundStartTime = true, now
	for _, pending := range q.waiting {
		pending.firstRound, pending.joinTime = q.roundCount, now
	}
	q.inRound, q.waiting = append(q.inRound, q.waiting...), nil
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, q.processID), q.roundCount)
}

func (q *Queue) canPipelineRound(now time.Duration) bool {
	return len(q.waiting) > 0 && q.roundCount-q.answeredRound < maxUnansweredCount &&
		now-q.roundStartTime >= max(minRoundInterval, q.roundDuration/roundsPerRoundTrip)
}

// ConfirmRound takes the answer of the leader of term, also to a round that has since been repeated. On a congested link
// every answer comes after the repetition.
func (q *Queue) ConfirmRound(now time.Duration, term uint64, readState raft.ReadState) {
	roundContext := readState.RequestCtx
	if len(roundContext) != roundContextBytes || binary.LittleEndian.Uint64(roundContext) != q.processID {
		return
	}
	round, count := binary.LittleEndian.Uint64(roundContext[8:]), 0
	for ; count < len(q.inRound) && q.inRound[count].firstRound <= round; count++ {
		q.inRound[count].required = logentry.Position{Term: term, Index: readState.Index}
	}
	if count > 0 {
		q.answeredRound, q.roundDuration = round, now-q.inRound[count-1].joinTime
	}
	for _, pending := range q.inRound[:count] {
		if pending.skipsApply {
			pending.callback(nil)
		} else {
			q.confirmed = append(q.confirmed, pending)
		}
	}
	q.inRound = slices.Delete(q.inRound, 0, count)
	if len(q.inRound) == 0 {
		q.isAwaitingAnswer = false
	}
	if round == q.roundCount {
		q.retryInterval = 0
	}
	q.completeReads()
}

// SetApplied completes the reads that wait for no entry after applied.
func (q *Queue) SetApplied(applied logentry.Position) {
	q.applied = applied
	q.completeReads()
}

// completeReads also waits for an entry of the confirming term: a sole voter answers ReadIndex before it has
// committed one, with a commit index that can be stale after a restart.
func (q *Queue) completeReads() {
	completedCount := 0
	for _, pending := range q.confirmed {
		if q.applied.Index < pending.required.Index || q.applied.Term < pending.required.Term {
			// Later reads require at least this position. Scanning them in every round would hold the mutex so long
			// that apply could not advance. See journal/overload.md.
			break
		}
		pending.callback(nil)
		completedCount++
	}
	q.confirmed = slices.Delete(q.confirmed, 0, completedCount)
}

// AbandonRound moves the reads of the rounds in flight to the next round, after a change of the leader or the term.
func (q *Queue) AbandonRound() {
	q.waiting = append(q.inRound, q.waiting...)
	q.inRound, q.isAwaitingAnswer, q.answeredRound, q.roundDuration = nil, false, q.roundCount, 0
}

// failMatching completes every read for which getError returns an error.
func (q *Queue) failMatching(getError func(*read) error) {
	for _, reads := range []*[]*read{&q.confirmed, &q.inRound, &q.waiting} {
		*reads = slices.DeleteFunc(*reads, func(pending *read) bool {
			err := getError(pending)
			if err != nil {
				pending.callback(err)
			}
			return err != nil
		})
	}
}

// FailAll completes every read with err.
func (q *Queue) FailAll(err error) { q.failMatching(func(*read) error { return err }) }

// RefuseMovableReads fails the reads whose callers must move to another member.
func (q *Queue) RefuseMovableReads() {
	q.failMatching(func(pending *read) error {
		if status.MustMoveRead(pending.caller) {
			return request.ErrOverloaded
		}
		return nil
	})
}

// CheckTimeouts repeats a round without an answer, and fails the reads that have waited too long.
func (q *Queue) CheckTimeouts(now time.Duration, isLeaderOverdue bool) {
	q.retryInterval = max(q.retryInterval, 2*q.config.HeartbeatInterval)
	if q.isAwaitingAnswer && now-q.roundStartTime >= q.retryInterval {
		q.retryInterval = min(2*q.retryInterval, 2*q.config.ElectionTimeout)
		// Raft drops read requests silently.
		q.isAwaitingAnswer = false
	}
	q.failMatching(func(pending *read) error {
		switch {
		case isLeaderOverdue:
			return request.ErrNoLeader
		case now-pending.startTime >= request.Timeout:
			return request.ErrUnknownOutcome
		default:
			return nil
		}
	})
}
