// Package proposal takes commands from the member that received them into the leader's entries, at most once each.
// Queue is the proposer's side and Sequencer the leader's. Neither is safe for concurrent use.
//
// A proposal is valid only in the term for which it was sent, and that term's Sequencer drops duplicates. So it can be
// resent freely within the term, and once an entry of a later term is applied without it, it can never commit and is
// sent again. The state machine needs no deduplication state.
package proposal

import (
	"fmt"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus/election"
	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	maxForwardBytes = 1 << 20
	// A member with minBusyPendingCount pending proposals lets new ones accumulate for about maxForwardDelay at most. Slow
	// syncs cause that count at a low rate, so the proposals must then be from within busyPeriod.
	minBusyPendingCount = 24
	busyPeriod          = 6 * time.Millisecond
	maxForwardDelay     = 2 * time.Millisecond
)

// Proposal is a record whose proposer waits for the result.
type Proposal struct {
	logentry.Record
	// CommandBytes is the size before compression, which is what the request and its application hold in memory.
	CommandBytes int
	IsUrgent     bool
	// QueueTime precedes the wait for Queue.AddProposal.
	QueueTime time.Duration
	// Caller is nil for the server's own proposals.
	Caller   status.Caller
	Callback func(value any, err error)
}

// IsUrgent reports whether record has priority. Only small commands can, so their count also bounds their memory.
func IsUrgent(record *logentry.Record, isUrgentCommand func([]byte) bool) bool {
	return record.Kind == logentry.KindCommand && len(record.Payload) < logentry.MinCompressedBytes && isUrgentCommand(record.Payload)
}

// pendingProposal has a nil Callback once it has completed.
type pendingProposal struct {
	Proposal
	charge    admission.Charge
	startTime time.Duration
	// sentTerm is the term in which the proposal may commit, or zero if it cannot.
	sentTerm uint64
	sentTime time.Duration
	isUnsent bool
	// isHeld is set while the proposal waits for the admission window.
	isHeld bool
}

// Forward carries proposals of one proposer to the leader of one term.
type Forward struct {
	Term uint64
	// MinSequence is the proposer's lowest pending sequence number. It will never resend a lower one.
	MinSequence uint64
	Records     []logentry.Record
	// HasRepetition reports that the leader was sent one of Records before. Only the proposer knows that.
	HasRepetition bool
}

// Result is the outcome of applying a local proposal.
type Result struct {
	Sequence uint64
	// EntryIndex is zero except for an applied command.
	EntryIndex uint64
	Value      any
	Err        error
	// The remaining fields are set by Queue.CompleteProposals, unless the proposal has already failed.
	Callback                      func(value any, err error)
	Duration, QueueTime, SentTime time.Duration
}

// Queue holds the proposals of one process until they are applied or fail.
type Queue struct {
	admissionState
	config     election.Config
	proposerID uint64
	memory     membudget.Budget
	// pending has consecutive sequence numbers up to lastSequence. Its first element has not completed. It is a
	// subslice of buffer.
	pending, buffer []pendingProposal
	pendingBytes    int
	lastSequence    uint64
	unsentSequences []uint64
	// records is the reused Forward.Records.
	records []logentry.Record
	// forwardIndex is the last log index at forwardTime, when proposals were last sent.
	forwardIndex uint64
	forwardTime  time.Duration
	// The leader keeps the order of the small ordinary proposals, and that of the large ones.
	lastSmall, lastLarge appliedProposal
	isPaused             bool
}

// appliedProposal describes the proposal of one class that was applied last.
type appliedProposal struct {
	sequence uint64
	time     time.Duration
}

func (q *Queue) getLastApplied(record *logentry.Record) *appliedProposal {
	if isSmall(record) {
		return &q.lastSmall
	}
	return &q.lastLarge
}

// NewQueue returns an empty Queue. proposerID must be random per process.
func NewQueue(config election.Config, proposerID uint64, memory membudget.Budget, controller *admission.Controller) *Queue {
	return &Queue{admissionState: admissionState{controller: controller}, config: config, proposerID: proposerID, memory: memory}
}

// GetPendingCount returns the number of proposals from the oldest incomplete one on.
func (q *Queue) GetPendingCount() int { return len(q.pending) }

// HasUrgentCall reports whether a client's urgent command has been incomplete since startTime.
func (q *Queue) HasUrgentCall(startTime time.Duration) bool {
	for index := 0; q.urgentCount > 0 && index < len(q.pending) && q.pending[index].startTime <= startTime; index++ {
		if pending := &q.pending[index]; pending.IsUrgent && pending.Caller != nil && pending.Kind == logentry.KindCommand {
			return true
		}
	}
	return false
}

// AddProposal queues proposed, or returns request.ErrOverloaded without calling its callback.
func (q *Queue) AddProposal(now time.Duration, proposed Proposal) error {
	charge, isAdmitted := q.admitProposal(now, &proposed)
	if !isAdmitted {
		return request.ErrOverloaded
	}
	count := len(q.pending)
	if count == cap(q.pending) {
		if 2*count >= len(q.buffer) {
			q.buffer = make([]pendingProposal, 4*count+1)
		}
		q.pending = q.buffer[:copy(q.buffer, q.pending)]
		clear(q.buffer[count:])
	}
	q.lastSequence++
	proposed.ProposerID, proposed.Sequence = q.proposerID, q.lastSequence
	q.pending = append(q.pending, pendingProposal{Proposal: proposed, charge: charge, startTime: now, isHeld: !proposed.IsUrgent && !charge.IsExpedited})
	if !q.pending[count].isHeld {
		q.markUnsent(&q.pending[count])
	}
	return nil
}

// findIncomplete returns nil if the proposal with sequence has completed.
func (q *Queue) findIncomplete(sequence uint64) *pendingProposal {
	index := len(q.pending) - 1 - int(q.lastSequence-sequence)
	if index < 0 || q.pending[index].Callback == nil {
		return nil
	}
	return &q.pending[index]
}

// FindRecord returns the record of the incomplete proposal with sequence, or nil. It is valid until the queue changes.
func (q *Queue) FindRecord(sequence uint64) *logentry.Record {
	if sequence > q.lastSequence {
		return nil
	}
	if pending := q.findIncomplete(sequence); pending != nil {
		return &pending.Record
	}
	return nil
}

func (q *Queue) markUnsent(pending *pendingProposal) {
	if !pending.isUnsent {
		pending.isUnsent = true
		q.unsentSequences = append(q.unsentSequences, pending.Sequence)
	}
}

// ShouldDelayForward limits a busy follower, whose log ends at lastIndex, to one message per entry that it receives. The
// leader creates entries no faster than that, and each message costs both members a system call and a wake-up.
func (q *Queue) ShouldDelayForward(now time.Duration, lastIndex uint64, hasSlowSyncs bool) bool {
	index := len(q.pending) - minBusyPendingCount
	isBusy := index >= 0 && (!hasSlowSyncs || now-q.pending[index].startTime < busyPeriod)
	return isBusy && q.forwardIndex == lastIndex && now-q.forwardTime < maxForwardDelay
}

// SendForwards passes the unsent proposals to send, for the leader of term. send must not retain Forward.Records.
func (q *Queue) SendForwards(now time.Duration, term, lastIndex uint64, send func(Forward)) {
	q.refuseExcessProposals()
	for q.releaseProposals(now); q.dropCancelledProposals(); {
		q.releaseProposals(now)
	}
	if len(q.unsentSequences) == 0 {
		return
	}
	q.forwardIndex, q.forwardTime = lastIndex, now
	sizeBytes, pausedCount, hasRepetition := 0, 0, false
	for index, sequence := range q.unsentSequences {
		switch pending := q.findIncomplete(sequence); {
		case pending == nil:
		case q.isPaused && pending.sentTerm == 0 && pending.Caller != nil && !pending.IsUrgent:
			q.unsentSequences[pausedCount] = sequence
			pausedCount++
		case pending.sentTerm == 0 || pending.sentTerm == term:
			hasRepetition = hasRepetition || pending.sentTerm == term
			pending.isUnsent, pending.sentTerm, pending.sentTime = false, term, now
			q.records = append(q.records, pending.Record)
			sizeBytes += pending.GetEncodedBytes()
		default:
			pending.isUnsent = false
		}
		if len(q.records) > 0 && (sizeBytes >= maxForwardBytes || index == len(q.unsentSequences)-1) {
			send(Forward{Term: term, MinSequence: q.pending[0].Sequence, Records: q.records, HasRepetition: hasRepetition})
			clear(q.records)
			q.records, sizeBytes, hasRepetition = q.records[:0], 0, false
		}
	}
	q.unsentSequences = q.unsentSequences[:pausedCount]
}

// SetPaused sets whether SendForwards keeps the clients' ordinary proposals that cannot commit yet.
func (q *Queue) SetPaused(isPaused bool) { q.isPaused = isPaused }

// RefuseMovableProposals fails the proposals that cannot commit and whose callers must move, and returns their number.
func (q *Queue) RefuseMovableProposals() (failedCount int) {
	return q.failMatching(func(pending *pendingProposal) error {
		if pending.sentTerm == 0 && status.MustMove(pending.Caller) {
			return request.ErrOverloaded
		}
		return nil
	})
}

// dropCancelledProposals fails the proposals that are due to be sent or resent and have lost their caller, and reports whether
// there were any. The caller may have repeated such a write on another member long ago.
func (q *Queue) dropCancelledProposals() (hasDropped bool) {
	q.unsentSequences = slices.DeleteFunc(q.unsentSequences, func(sequence uint64) bool {
		pending := q.findIncomplete(sequence)
		if pending == nil || pending.Caller == nil {
			return false
		}
		err := pending.Caller.Err()
		if err != nil {
			q.takeCallback(pending)(nil, err)
			q.controller.RecordDrop()
			hasDropped = true
		}
		return err != nil
	})
	if hasDropped {
		q.recordFailures()
	}
	return hasDropped
}

func (q *Queue) recordFailures() {
	q.dropCompleted()
	q.controller.RecordDepartures(q.ordinary.PendingCount, 0, 0)
}

// RetryEarlierTerms queues again the proposals that can no longer commit, now that an entry of term is applied.
func (q *Queue) RetryEarlierTerms(term uint64) {
	for index := range q.pending {
		pending := &q.pending[index]
		if pending.Callback != nil && pending.sentTerm != 0 && pending.sentTerm < term {
			pending.sentTerm = 0
			q.markUnsent(pending)
		}
	}
}

// CompleteProposals removes the proposals of results and moves their callbacks into results, for the caller to run.
func (q *Queue) CompleteProposals(now time.Duration, results []Result) {
	var totalLatency time.Duration
	previousCount := q.ordinary.PendingCount
	for index := range results {
		result := &results[index]
		pending := q.findIncomplete(result.Sequence)
		switch {
		case pending == nil: // Its class is unknown.
			q.lastSmall.time, q.lastLarge.time = now, now
		case !pending.IsUrgent && !pending.charge.IsExpedited: // The others overtake proposals, which would then seem lost.
			*q.getLastApplied(&pending.Record) = appliedProposal{result.Sequence, now}
		}
		if pending != nil {
			result.QueueTime, result.SentTime = pending.QueueTime, pending.sentTime
			result.Callback, result.Duration = q.takeCallback(pending), now-pending.startTime
		}
		if pending == nil || !pending.IsUrgent {
			totalLatency += result.Duration
		}
	}
	q.dropCompleted()
	if q.ordinary.PendingCount < previousCount {
		q.controller.RecordDepartures(q.ordinary.PendingCount, previousCount-q.ordinary.PendingCount, totalLatency)
	}
}

func (q *Queue) takeCallback(pending *pendingProposal) func(any, error) {
	callback := pending.Callback
	q.subtractProposal(pending)
	pending.Callback, pending.Payload, pending.Caller = nil, nil, nil
	return callback
}

func (q *Queue) dropCompleted() {
	for len(q.pending) > 0 && q.pending[0].Callback == nil {
		q.pending = q.pending[1:]
	}
}

// failMatching completes every proposal for which getError returns an error, and returns their number.
func (q *Queue) failMatching(getError func(*pendingProposal) error) (failedCount int) {
	for index := range q.pending {
		pending := &q.pending[index]
		if pending.Callback == nil {
			continue
		}
		err := getError(pending)
		if err != nil {
			q.takeCallback(pending)(nil, err)
			failedCount++
		}
	}
	q.recordFailures()
	q.unsentSequences = slices.DeleteFunc(q.unsentSequences, func(sequence uint64) bool { return q.findIncomplete(sequence) == nil })
	return failedCount
}

// FailAll completes every proposal with err.
func (q *Queue) FailAll(err error) { q.failMatching(func(*pendingProposal) error { return err }) }

// HandleSnapshot fails the proposals that an installed snapshot may contain without their results.
func (q *Queue) HandleSnapshot() {
	q.failMatching(func(pending *pendingProposal) error {
		if pending.sentTerm != 0 {
			return request.ErrUnknownOutcome
		}
		return nil
	})
}

// CheckTimeouts fails the proposals that have waited too long, and returns their number. It queues again those of term
// that the network seems to have lost.
func (q *Queue) CheckTimeouts(now time.Duration, term uint64, isLeaderOverdue bool) (failedCount int) {
	resendInterval := 2 * q.config.HeartbeatInterval
	if len(q.pending) == 0 || now-q.pending[0].startTime < resendInterval {
		return 0
	}
	return q.failMatching(func(pending *pendingProposal) error {
		switch {
		case pending.sentTerm == 0 && isLeaderOverdue:
			return request.ErrNoLeader
		case pending.isHeld && now-pending.startTime >= maxHeldDuration:
			return request.ErrOverloaded
		case now-pending.startTime >= request.Timeout:
			return request.ErrUnknownOutcome
		}
		// The interval grows with the proposal's age.
		isDue := now-pending.sentTime >= max(resendInterval, pending.sentTime-pending.startTime)
		// While proposals complete in order, the rest are only slow, and resending them would add to an overload.
		last := q.getLastApplied(&pending.Record)
		isStalled := now-last.time >= q.config.ElectionTimeout
		if pending.sentTerm == term && isDue && (isStalled || pending.Sequence < last.sequence) {
			q.markUnsent(pending)
		}
		return nil
	})
}

// CheckInvariants compares the counters and the sequence numbers with the pending proposals.
func (q *Queue) CheckInvariants() error {
	pendingBytes, unsentCount, heldCount := 0, 0, 0
	for index, pending := range q.pending {
		if pending.Sequence+uint64(len(q.pending)-1-index) != q.lastSequence {
			return fmt.Errorf("proposal %d of %d has sequence %d, the last has %d", index, len(q.pending), pending.Sequence, q.lastSequence)
		}
		if pending.Callback != nil {
			pendingBytes += pending.CommandBytes
		}
		if pending.Callback != nil && pending.sentTerm == 0 && !pending.isHeld {
			unsentCount++
		}
		if pending.Callback != nil && pending.isHeld && pending.Sequence > q.releasedSequence {
			heldCount++
		}
	}
	if heldCount != q.ordinary.PendingCount-q.ordinary.ReleasedCount {
		return fmt.Errorf("%d proposals wait for the window, the queue counts %+v", heldCount, q.ordinary)
	}
	if pendingBytes != q.pendingBytes || unsentCount > len(q.unsentSequences) {
		return fmt.Errorf("pending proposals have %d bytes and %d are unsent, the queue counts %d and %d",
			pendingBytes, unsentCount, q.pendingBytes, len(q.unsentSequences))
	}
	return nil
}
