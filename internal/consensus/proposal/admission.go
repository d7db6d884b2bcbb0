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
func (q *Queue) admitProposal(now time.Duration, proposed *Proposal) bool {
	switch {
	case proposed.IsUrgent && q.controller.AdmitCritical(q.urgentCount):
		q.urgentCount++
	case !proposed.IsUrgent && q.controller.AdmitForeground(now, q.ordinary, q.pendingBytes < q.memory.GetBytes(membudget.PendingWrites)):
		q.ordinary.PendingCount++
	default:
		return false
	}
	q.pendingBytes += proposed.CommandBytes
	return true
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
