// Package readindex shares Raft's ReadIndex rounds among the read barriers of one member.
package readindex

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
)

const maxPendingReadCount = 65536

type read struct {
	callback  func(error)
	startTime time.Duration
	// required is the read index with the term of the leader that confirmed it.
	required logentry.Position
}

// Queue shares ReadIndex rounds among reads. A read joins only a round that starts after it arrived.
type Queue struct {
	config election.Config
	// processID is random per process, and makes the context of a round unique.
	processID uint64
	applied   logentry.Position

	waiting, inRound, confirmed []*read
	// roundContext identifies the round in flight, and is nil if there is none. No context is ever reused.
	roundContext   []byte
	roundCount     uint64
	roundStartTime time.Duration
	// retryInterval doubles while rounds time out, so that a slow network still completes one.
	retryInterval time.Duration
}

// NewQueue returns an empty Queue.
func NewQueue(config election.Config, processID uint64) *Queue {
	return &Queue{config: config, processID: processID}
}

// AddRead queues a read whose callback will be called exactly once, or returns request.ErrOverloaded.
func (q *Queue) AddRead(now time.Duration, callback func(error)) error {
	if len(q.waiting)+len(q.inRound)+len(q.confirmed) >= maxPendingReadCount {
		return request.ErrOverloaded
	}
	q.waiting = append(q.waiting, &read{callback: callback, startTime: now})
	return nil
}

// StartRound returns the context of a new round, or nil if no read waits or a round is in flight.
func (q *Queue) StartRound(now time.Duration) []byte {
	if len(q.waiting) == 0 || q.roundContext != nil {
		return nil
	}
	q.roundCount++
	q.roundContext = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, q.processID), q.roundCount)
	q.roundStartTime = now
	q.inRound, q.waiting = q.waiting, nil
	return q.roundContext
}

// ConfirmRound takes the answer of the leader of term.
func (q *Queue) ConfirmRound(term uint64, readState raft.ReadState) {
	if q.roundContext == nil || !bytes.Equal(readState.RequestCtx, q.roundContext) {
		return
	}
	for _, pending := range q.inRound {
		pending.required = logentry.Position{Term: term, Index: readState.Index}
	}
	q.confirmed = append(q.confirmed, q.inRound...)
	q.inRound, q.roundContext, q.retryInterval = nil, nil, 0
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

// AbandonRound moves the reads of the round in flight to the next round. Raft drops read requests silently.
func (q *Queue) AbandonRound() {
	q.waiting = append(q.inRound, q.waiting...)
	q.inRound, q.roundContext = nil, nil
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

// CheckTimeouts repeats a round without an answer, and fails the reads that have waited too long.
func (q *Queue) CheckTimeouts(now time.Duration, isLeaderOverdue bool) {
	q.retryInterval = max(q.retryInterval, 2*q.config.HeartbeatInterval)
	if q.roundContext != nil && now-q.roundStartTime >= q.retryInterval {
		q.retryInterval = min(2*q.retryInterval, 2*q.config.ElectionTimeout)
		q.AbandonRound()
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
