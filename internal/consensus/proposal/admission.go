package proposal

import (
	"time"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// maxHeldDuration leaves a released proposal the time to be applied before it times out.
const maxHeldDuration = request.Timeout - 2*time.Second

// admissionState is what a Queue counts for its admission.Controller.
type admissionState struct {
	controller *admission.Controller
	// ordinary and urgentCount cover the incomplete proposals.
	ordinary    admission.QueueState
	urgentCount int
	// No proposal up to releasedSequence waits for the window. Neither does a small one up to releasedSmallSequence, or
	// another one up to refusedLargeSequence.
	releasedSequence, releasedSmallSequence, refusedLargeSequence uint64
}

// admitProposal reports whether the queue accepts proposed, and counts it if so.
func (q *Queue) admitProposal(now time.Duration, proposed *Proposal) (charge admission.Charge, isAdmitted bool) {
	hasMemory := q.pendingBytes < q.memory.GetBytes(membudget.PendingWrites)
	fitsWindow := q.controller.HasWindowSpace(admission.QueueState{ReleasedCount: q.ordinary.PendingCount + q.urgentCount, ReleasedBytes: q.pendingBytes})
	var client *admission.Client
	if proposed.Caller != nil {
		client = admission.GetClient(proposed.Caller)
	}
	charge = q.controller.NewCharge(client, proposed.CommandBytes, !hasMemory || !fitsWindow)
	switch {
	case proposed.IsUrgent && (charge.IsExpedited || q.controller.AdmitCritical(q.urgentCount)):
		q.urgentCount++
	case charge.IsExpedited:
		q.ordinary.PendingCount++
		q.ordinary.ReleasedCount++
		q.ordinary.ReleasedBytes += proposed.CommandBytes
	case proposed.IsUrgent:
		return charge, false
	case isSmallWrite(proposed) && q.controller.AdmitSmallWrite(q.ordinary, hasMemory),
		q.controller.AdmitForeground(now, q.ordinary, hasMemory):
		q.ordinary.PendingCount++
	default:
		return charge, false
	}
	q.pendingBytes += proposed.CommandBytes
	q.controller.AddCharge(charge)
	return charge, true
}

func isSmallWrite(proposed *Proposal) bool { return proposed.CommandBytes < admission.SmallWriteBytes }

// takeNextHeld advances cursor to the next proposal that waits for the window and matches, and returns that or nil.
func (q *Queue) takeNextHeld(cursor *uint64, matches func(*Proposal) bool) *pendingProposal {
	for *cursor = max(*cursor, q.releasedSequence); *cursor < q.lastSequence; {
		*cursor++
		if pending := q.findIncomplete(*cursor); pending != nil && pending.isHeld && matches(&pending.Proposal) {
			return pending
		}
	}
	return nil
}

func matchAll(*Proposal) bool { return true }

// refuseExcessProposals refuses the oldest held proposals while the queue exceeds its limit. They accumulate until an
// overload is detected, and would be its slowest writes. Small ones are spared while large ones fill the queue.
func (q *Queue) refuseExcessProposals() {
	hasRefused := false
	for q.controller.HasExcess(q.ordinary) {
		cursor, matches := &q.releasedSequence, matchAll
		if q.controller.IsMostlyLarge() {
			cursor, matches = &q.refusedLargeSequence, func(held *Proposal) bool { return !isSmallWrite(held) }
		}
		pending := q.takeNextHeld(cursor, matches)
		if pending == nil {
			break
		}
		q.takeCallback(pending)(nil, request.ErrOverloaded)
		q.controller.RecordDrop()
		hasRefused = true
	}
	if hasRefused {
		q.recordFailures()
	}
}

// releaseProposals passes the oldest held proposals to SendForwards, while the window has space. Small ones go first
// while large ones fill the queue.
func (q *Queue) releaseProposals(now time.Duration) {
	var oldestAge time.Duration
	if len(q.pending) > 0 {
		oldestAge = now - q.pending[0].startTime
	}
	q.controller.SetOldestAge(oldestAge)
	if q.controller.ShouldReleaseSmallFirst() {
		q.releaseMatching(&q.releasedSmallSequence, isSmallWrite)
	}
	q.releaseMatching(&q.releasedSequence, matchAll)
}

func (q *Queue) releaseMatching(cursor *uint64, matches func(*Proposal) bool) {
	for q.controller.HasWindowSpace(q.ordinary) {
		pending := q.takeNextHeld(cursor, matches)
		if pending == nil {
			return
		}
		pending.isHeld = false
		q.ordinary.ReleasedCount++
		q.ordinary.ReleasedBytes += pending.CommandBytes
		q.markUnsent(pending)
	}
}

// subtractProposal removes a proposal that completes from the counts.
func (q *Queue) subtractProposal(pending *pendingProposal) {
	q.controller.RemoveCharge(pending.charge)
	q.pendingBytes -= pending.CommandBytes
	if pending.IsUrgent {
		q.urgentCount--
		return
	}
	q.ordinary.PendingCount--
	if !pending.isHeld {
		q.ordinary.ReleasedCount--
		q.ordinary.ReleasedBytes -= pending.CommandBytes
	}
}
