package consensus

import (
	"sync"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
)

// Admission has not counted the proposals in a proposalIntake. Above either limit, their proposers wait for Node.mutex.
const (
	maxIntakeCount = 512
	maxIntakeBytes = 1 << 20
)

// proposalIntake holds new proposals until the next input of the Node admits them, so that proposers do not contend for
// Node.mutex.
type proposalIntake struct {
	// hasProposals can be read without the mutex.
	hasProposals atomic.Bool
	// spare alternates with proposals. Node.mutex guards it.
	spare []proposal.Proposal

	mutex     sync.Mutex // Guards the fields below. It is acquired after Node.mutex.
	proposals []proposal.Proposal
	sizeBytes int
	// isFlushPending is set while a goroutine waits for Node.mutex to take the proposals.
	isFlushPending, isClosed bool
}

// addProposal adds proposed unless the intake is closed.
func (i *proposalIntake) addProposal(proposed *proposal.Proposal) (isAdded, isFull bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isClosed {
		return false, false
	}
	i.proposals, i.sizeBytes = append(i.proposals, *proposed), i.sizeBytes+proposed.CommandBytes
	i.hasProposals.Store(true)
	return true, len(i.proposals) >= maxIntakeCount || i.sizeBytes >= maxIntakeBytes
}

// tryStartFlush reports whether there are proposals that no other goroutine is about to take.
func (i *proposalIntake) tryStartFlush() (isStarted bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isStarted = len(i.proposals) > 0 && !i.isFlushPending
	i.isFlushPending = i.isFlushPending || isStarted
	return isStarted
}

// takeProposals passes the proposals to visit, in order. The caller holds Node.mutex.
func (i *proposalIntake) takeProposals(visit func(*proposal.Proposal)) {
	if !i.hasProposals.Load() {
		return
	}
	i.mutex.Lock()
	i.spare, i.proposals, i.sizeBytes, i.isFlushPending = i.proposals, i.spare[:0], 0, false
	i.hasProposals.Store(false)
	i.mutex.Unlock()
	for index := range i.spare {
		visit(&i.spare[index])
	}
	clear(i.spare)
}

func (i *proposalIntake) closeIntake() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
}
