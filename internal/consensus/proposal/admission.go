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
	// No proposal up to releasedSequence waits for the window.
	releasedSequence uint64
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
	case !proposed.IsUrgent && q.controller.AdmitForeground(now, q.ordinary, hasMemory):
		q.ordinary.PendingCount++
	default:
		return charge, false
	}
	q.pendingBytes += proposed.CommandBytes
	q.controller.AddCharge(charge)
	return charge, true
}

// refuseExcessProposals refuses the oldest held proposals while the queue exceeds its limit. They accumulate until an
// overload is detected, and would be its slowest writes.
func (q *Queue) refuseExcessProposals() {
	if !q.controller.HasExcess(q.ordinary) {
		return
	}
	for q.controller.HasExcess(q.ordinary) {
		q.releasedSequence++
		pending := q.findIncomplete(q.releasedSequence)
		if pending != nil && pending.isHeld {
			q.takeCallback(pending)(nil, request.ErrOverloaded)
			q.controller.RecordDrop()
		}
	}
	q.recordFailures()
}

// releaseProposals passes the oldest held proposals to SendForwards, while the window has space.
func (q *Queue) releaseProposals() {
	for q.releasedSequence < q.lastSequence && q.controller.HasWindowSpace(q.ordinary) {
		q.releasedSequence++
		pending := q.findIncomplete(q.releasedSequence)
		if pending != nil && pending.isHeld {
			pending.isHeld = false
			q.ordinary.ReleasedCount++
			q.ordinary.ReleasedBytes += pending.CommandBytes
			q.markUnsent(pending)
		}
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
