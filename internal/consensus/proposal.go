package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

const (
	maxForwardBytes = 1 << 20
	// A member with minBusyPendingCount pending proposals lets new ones accumulate for about maxForwardDelay at most.
	minBusyPendingCount = 24
	maxForwardDelay     = 2 * time.Millisecond
	// requestTimeout matches etcd's.
	requestTimeout = 7 * time.Second
)

// A proposal is valid only in the term for which it was sent, and that term's leader drops duplicates. So it can be
// resent freely within the term, and once an entry of a later term is applied without it, it can never commit and is
// sent again. The state machine needs no deduplication state.
type proposal struct {
	record
	// commandBytes is the size before compression, which is what the request and its application hold in memory.
	commandBytes int
	// callback is nil once the proposal has completed.
	callback  func(value any, err error)
	startTime time.Duration
	// sentTerm is the term in which the proposal may commit, or zero if it cannot.
	sentTerm uint64
	sentTime time.Duration
	isUnsent bool
	isUrgent bool
}

type proposalResult struct {
	sequence uint64
	value    any
	err      error
}

type completion struct {
	proposalResult
	callback func(value any, err error)
}

type proposalQueue struct {
	admission
	// pending is ordered by sequence number. Its first element has not completed.
	pending      []*proposal
	pendingBytes int
	memory       membudget.Budget
	unsent       []*proposal
	lastSequence uint64
	// urgentCount is the number of urgent elements of pending, of which incompleteUrgentCount have not completed.
	urgentCount, incompleteUrgentCount int
	// forwardIndex is the last log index at forwardTime, when proposals were last sent.
	forwardIndex uint64
	forwardTime  time.Duration
	// lastAppliedSequence is the sequence number of the ordinary proposal that was applied last, at lastAppliedTime.
	lastAppliedSequence uint64
	lastAppliedTime     time.Duration
}

// Propose replicates command and calls callback exactly once, with the state machine's result or an error.
func (n *Node) Propose(command []byte, callback func(value any, err error)) {
	n.proposeRecord(newCommandRecord(command), len(command), callback)
}

// ProposeChange replicates a membership change and calls callback exactly once. The error can be a Refusal.
func (n *Node) ProposeChange(change Change, callback func(error)) {
	n.proposeRecord(record{kind: recordChange, payload: mustMarshalJSON(change)}, 0, func(_ any, err error) { callback(err) })
}

func (n *Node) proposeRecord(proposed record, commandBytes int, callback func(value any, err error)) {
	pending := &proposal{record: proposed, commandBytes: commandBytes, callback: callback, isUrgent: n.isUrgent(&proposed)}
	refusal := ErrStopped
	n.update(func() {
		queue := &n.proposals
		switch {
		case n.isLeaderOverdue():
			refusal = ErrNoLeader
		case pending.isUrgent && !queue.admitUrgentProposal(), !pending.isUrgent && !queue.admitProposal(n.now):
			refusal = ErrOverloaded
		default:
			refusal = nil
			queue.lastSequence++
			pending.proposerID, pending.sequence, pending.startTime = n.proposerID, queue.lastSequence, n.now
			queue.pending = append(queue.pending, pending)
			queue.pendingBytes += commandBytes
			queue.markUnsent(pending)
			if pending.isUrgent {
				queue.urgentCount++
				queue.incompleteUrgentCount++
				n.metrics.urgentProposals.Inc()
			}
		}
	})
	if refusal != nil {
		n.metrics.failedProposals.Inc()
		callback(nil, refusal)
	}
}

func (q *proposalQueue) markUnsent(pending *proposal) {
	if !pending.isUnsent {
		pending.isUnsent = true
		q.unsent = append(q.unsent, pending)
	}
}

// sendProposals forwards the unsent proposals to the leader, which can be this member.
func (n *Node) sendProposals() {
	queue := &n.proposals
	if len(queue.unsent) == 0 || n.leaderID == raft.None || n.shouldDelayForward() {
		return
	}
	queue.forwardIndex, queue.forwardTime = n.lastIndex, n.now
	var records []record
	sizeBytes := 0
	for index, pending := range queue.unsent {
		pending.isUnsent = false
		if pending.callback != nil && (pending.sentTerm == 0 || pending.sentTerm == n.term) {
			pending.sentTerm, pending.sentTime = n.term, n.now
			records = append(records, pending.record)
			sizeBytes += pending.getEncodedBytes()
		}
		if len(records) > 0 && (sizeBytes >= maxForwardBytes || index == len(queue.unsent)-1) {
			proposals := forward{term: n.term, minSequence: queue.pending[0].sequence, records: records}
			if n.leaderID == n.id {
				n.acceptForward(proposals)
			} else {
				n.sendForward(n.leaderID, proposals)
			}
			records, sizeBytes = records[:0], 0
		}
	}
	clear(queue.unsent)
	queue.unsent = queue.unsent[:0]
}

// shouldDelayForward limits a busy follower to one message per entry that it receives. The leader creates entries no
// faster than that, and each message costs both members a system call and a wake-up.
func (n *Node) shouldDelayForward() bool {
	queue := &n.proposals
	return n.leaderID != n.id && len(queue.pending) >= minBusyPendingCount &&
		queue.forwardIndex == n.lastIndex && n.now-queue.forwardTime < maxForwardDelay
}

// retryEarlierTerms queues again the proposals that can no longer commit, now that an entry of term is applied.
func (q *proposalQueue) retryEarlierTerms(term uint64) {
	for _, pending := range q.pending {
		if pending.callback != nil && pending.sentTerm != 0 && pending.sentTerm < term {
			pending.sentTerm = 0
			q.markUnsent(pending)
		}
	}
}

func (n *Node) completeProposals(results []proposalResult) []completion {
	queue := &n.proposals
	completions := make([]completion, 0, len(results))
	for _, result := range results {
		index, found := slices.BinarySearchFunc(queue.pending, result.sequence, func(p *proposal, sequence uint64) int {
			return cmp.Compare(p.sequence, sequence)
		})
		// An urgent proposal overtakes others, which would then seem lost.
		if !found || !queue.pending[index].isUrgent {
			queue.lastAppliedSequence, queue.lastAppliedTime = result.sequence, n.now
		}
		if found && queue.pending[index].callback != nil {
			n.metrics.proposalSeconds.Observe((n.now - queue.pending[index].startTime).Seconds())
			completions = append(completions, completion{result, queue.takeCallback(queue.pending[index])})
		}
	}
	queue.dropCompleted()
	return completions
}

func (q *proposalQueue) takeCallback(pending *proposal) func(any, error) {
	callback := pending.callback
	q.pendingBytes -= pending.commandBytes
	if pending.isUrgent {
		q.incompleteUrgentCount--
	}
	pending.callback, pending.payload = nil, nil
	return callback
}

func (q *proposalQueue) dropCompleted() {
	for len(q.pending) > 0 && q.pending[0].callback == nil {
		if q.pending[0].isUrgent {
			q.urgentCount--
		}
		q.pending[0] = nil
		q.pending = q.pending[1:]
	}
}

// failMatching completes every proposal for which getError returns an error.
func (q *proposalQueue) failMatching(getError func(*proposal) error) {
	for _, pending := range q.pending {
		if pending.callback == nil {
			continue
		}
		if err := getError(pending); err != nil {
			q.takeCallback(pending)(nil, err)
		}
	}
	q.dropCompleted()
	q.unsent = slices.DeleteFunc(q.unsent, func(pending *proposal) bool { return pending.callback == nil })
}

// tickProposals fails the proposals that have waited too long and resends those that the network seems to have lost.
func (n *Node) tickProposals() {
	queue := &n.proposals
	resendInterval := 2 * n.config.HeartbeatInterval
	if len(queue.pending) == 0 || n.now-queue.pending[0].startTime < resendInterval {
		return
	}
	// While proposals complete in order, the rest are only slow, and resending them would add to an overload.
	isStalled := n.now-queue.lastAppliedTime >= n.config.ElectionTimeout
	isLeaderOverdue := n.isLeaderOverdue()
	queue.failMatching(func(pending *proposal) error {
		var err error
		switch {
		case pending.sentTerm == 0 && isLeaderOverdue:
			err = ErrNoLeader
		case n.now-pending.startTime >= requestTimeout:
			err = ErrUnknownOutcome
		default:
			// The interval grows with the proposal's age.
			isDue := n.now-pending.sentTime >= max(resendInterval, pending.sentTime-pending.startTime)
			if pending.sentTerm == n.term && isDue && (isStalled || pending.sequence < queue.lastAppliedSequence) {
				queue.markUnsent(pending)
			}
			return nil
		}
		n.metrics.failedProposals.Inc()
		return err
	})
}
