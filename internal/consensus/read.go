package consensus

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const maxPendingReadCount = 65536

type read struct {
	callback  func(error)
	startTime time.Duration
	// required is the read index with the term of the leader that confirmed it.
	required logPosition
}

// readQueue shares ReadIndex rounds among reads. A read joins only a round that starts after it arrived.
type readQueue struct {
	waiting, inRound, confirmed []*read
	// roundContext identifies the round in flight, and is nil if there is none. No context is ever reused.
	roundContext   []byte
	roundCount     uint64
	roundStartTime time.Duration
	// retryInterval doubles while rounds time out, so that a slow network still completes one.
	retryInterval time.Duration
}

// RequestReadBarrier calls callback exactly once: with nil when every entry that was committed before this call is
// applied locally, or with an error.
func (n *Node) RequestReadBarrier(callback func(error)) {
	refusal := ErrStopped
	n.update(func() {
		queue := &n.reads
		switch {
		case n.isLeaderOverdue():
			refusal = ErrNoLeader
		case len(queue.waiting)+len(queue.inRound)+len(queue.confirmed) >= maxPendingReadCount:
			refusal = ErrOverloaded
		default:
			refusal = nil
			queue.waiting = append(queue.waiting, &read{callback: callback, startTime: n.now})
		}
	})
	if refusal != nil {
		callback(refusal)
	}
}

func (n *Node) sendReadRequest() {
	queue := &n.reads
	if len(queue.waiting) == 0 || queue.roundContext != nil || n.leaderID == raft.None {
		return
	}
	queue.roundCount++
	queue.roundContext = binary.LittleEndian.AppendUint64(
		binary.LittleEndian.AppendUint64(nil, n.proposerID), queue.roundCount)
	queue.roundStartTime = n.now
	queue.inRound, queue.waiting = queue.waiting, nil
	n.raft.ReadIndex(queue.roundContext)
}

func (n *Node) handleReadState(readState raft.ReadState) {
	queue := &n.reads
	if queue.roundContext == nil || !bytes.Equal(readState.RequestCtx, queue.roundContext) {
		return
	}
	for _, pending := range queue.inRound {
		pending.required = logPosition{Term: n.term, Index: readState.Index}
	}
	queue.confirmed = append(queue.confirmed, queue.inRound...)
	queue.inRound, queue.roundContext, queue.retryInterval = nil, nil, 0
	n.completeReads()
}

// completeReads also waits for an entry of the confirming term: a sole voter answers ReadIndex before it has
// committed one, with a commit index that can be stale after a restart.
func (n *Node) completeReads() {
	completedCount := 0
	for _, pending := range n.reads.confirmed {
		if n.applied.Index < pending.required.Index || n.applied.Term < pending.required.Term {
			// Later reads require at least this position. Scanning them in every round would hold the mutex so long
			// that apply could not advance. See journal/overload.md.
			break
		}
		pending.callback(nil)
		completedCount++
	}
	n.reads.confirmed = slices.Delete(n.reads.confirmed, 0, completedCount)
}

// abandonRound moves the reads of the round in flight to the next round. Raft drops read requests silently.
func (q *readQueue) abandonRound() {
	q.waiting = append(q.inRound, q.waiting...)
	q.inRound, q.roundContext = nil, nil
}

// failMatching completes every read for which getError returns an error.
func (q *readQueue) failMatching(getError func(*read) error) {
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

func (n *Node) tickReads() {
	queue := &n.reads
	queue.retryInterval = max(queue.retryInterval, 2*n.config.HeartbeatInterval)
	if queue.roundContext != nil && n.now-queue.roundStartTime >= queue.retryInterval {
		queue.retryInterval = min(2*queue.retryInterval, 2*n.config.ElectionTimeout)
		queue.abandonRound()
	}
	isLeaderOverdue := n.isLeaderOverdue()
	queue.failMatching(func(pending *read) error {
		switch {
		case isLeaderOverdue:
			return ErrNoLeader
		case n.now-pending.startTime >= requestTimeout:
			return ErrUnknownOutcome
		default:
			return nil
		}
	})
}
