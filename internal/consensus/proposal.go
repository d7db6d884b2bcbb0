package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/proposal"
	"github.com/voskar-cloud/revstore/internal/status"
)

// Propose replicates command and calls callback exactly once, with the state machine's result or an error.
func (n *Node) Propose(command []byte, callback func(value any, err error)) {
	n.QueueProposal(nil, command, len(command), callback)
	n.FlushProposals()
}

// FlushProposals sends the proposals that are queued to the leader, together, unless another call is about to.
func (n *Node) FlushProposals() {
	if n.intake.tryStartFlush() {
		n.update(func() {})
	}
}

// QueueProposal is Propose for a caller with many commands, which calls FlushProposals after the last. It allocates only
// to compress command. caller may be nil, and sizeBytes is the memory that command and its application need.
func (n *Node) QueueProposal(caller status.Caller, command []byte, sizeBytes int, callback func(value any, err error)) {
	n.addProposal(proposal.Proposal{Record: logentry.NewCommandRecord(command), CommandBytes: sizeBytes, Caller: caller, Callback: callback})
}

// ProposeChange replicates a membership change and calls callback exactly once. The error can be a membership.Refusal.
// caller may be nil.
func (n *Node) ProposeChange(caller status.Caller, change membership.Change, callback func(error)) {
	n.addProposal(proposal.Proposal{Record: change.EncodeRecord(), Caller: caller, Callback: func(_ any, err error) { callback(err) }})
	n.FlushProposals()
}

func (n *Node) addProposal(proposed proposal.Proposal) {
	proposed.QueueTime = n.config.Clock.ReadMonotonic()
	proposed.IsUrgent = proposed.Kind == logentry.KindChange || proposal.IsUrgent(&proposed.Record, n.config.StateMachine.IsUrgentCommand)
	switch isAdded, isFull := n.intake.addProposal(&proposed); {
	case !isAdded:
		n.refuseProposal(&proposed, ErrStopped)
	case isFull:
		n.update(func() {})
	}
}

// admitProposal moves proposed from the intake to the queue, or refuses it.
func (n *Node) admitProposal(proposed *proposal.Proposal) {
	var refusal error
	switch {
	case n.failure != nil:
		refusal = ErrStopped
	case n.isLeaderOverdue():
		refusal = ErrNoLeader
	default:
		refusal = n.proposals.AddProposal(n.now, *proposed)
	}
	if refusal != nil {
		n.refuseProposal(proposed, refusal)
	}
}

func (n *Node) refuseProposal(proposed *proposal.Proposal, refusal error) {
	n.metrics.failedProposals.Inc()
	proposed.Callback(nil, refusal)
}

// sendProposals forwards the unsent proposals to the leader, which can be this member.
func (n *Node) sendProposals() {
	switch {
	case n.leaderID == n.id:
		n.proposals.SendForwards(n.now, n.term, n.lastIndex, n.acceptForward)
	case n.leaderID != raft.None && !n.proposals.ShouldDelayForward(n.now, n.lastIndex, n.overlap.IsOverlapping()):
		n.proposals.SendForwards(n.now, n.term, n.lastIndex, n.sendForward)
	}
}
