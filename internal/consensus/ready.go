package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// flush hands new proposals and reads to Raft and distributes its output, until neither side has more.
func (n *Node) flush() {
	for n.failure == nil && n.fetch.staged == nil {
		n.drainReady()
		n.sendProposals()
		n.sendReadRequest()
		if n.leadership != nil {
			n.sequenceRecords()
		}
		if !n.raft.HasReady() {
			n.queueCommittedUnstableEntries()
			return
		}
	}
}

// drainReady distributes Raft's output. Afterwards the Node's mirror of Raft's state is current.
func (n *Node) drainReady() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
			n.setHardState(ready.HardState)
		}
		if len(ready.Entries) > 0 {
			n.trackEntries(ready.Entries)
		}
		if ready.SoftState != nil {
			n.setRole(ready.RaftState, ready.Lead)
		}
		for _, readState := range ready.ReadStates {
			n.reads.ConfirmRound(n.now, n.term, readState)
		}
		n.routeMessages(ready.Messages, ready.MustSync)
	}
}

func (n *Node) setHardState(hardState *raftpb.HardState) {
	if hardState.GetTerm() != n.term {
		if n.leadership != nil && n.outliers.HasFullLinks() {
			// This member's proposals would wait for seconds behind entries that nobody accepts any more.
			n.config.Network.DiscardQueues()
		}
		if n.leadership != nil {
			n.outliers.HandleLeadershipLoss(n.now)
			n.proposals.SetPaused(n.shouldHoldProposals())
		}
		n.leadership = nil
		n.reads.AbandonRound()
	}
	n.term, n.vote, n.commitIndex = hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
}

// trackEntries records entries that Raft has added to its log, possibly in place of an uncommitted suffix.
func (n *Node) trackEntries(entries []*raftpb.Entry) {
	firstIndex := entries[0].GetIndex()
	if firstIndex <= n.lastIndex {
		n.applies.unstable = slices.DeleteFunc(n.applies.unstable, func(entry *raftpb.Entry) bool {
			return entry.GetIndex() >= firstIndex
		})
	}
	n.lastIndex = entries[len(entries)-1].GetIndex()
	for _, entry := range entries {
		n.metrics.stages.recordArrival(n.now, entry.GetIndex())
	}
	n.applies.unstable = append(n.applies.unstable, entries...)
	n.queuePreparations(entries)
	err := n.quorums.TrackEntries(entries)
	if err != nil {
		n.fail(err)
	}
}

func (n *Node) setRole(role raft.StateType, leaderID uint64) {
	if role != raft.StateLeader && n.leadership != nil {
		// The term is unchanged, so the followers have no other way to learn of this before their timeout.
		n.broadcastControl(control{ResignedTerm: n.term})
		n.leadership = nil
	}
	if role == raft.StateLeader && n.leadership == nil {
		n.startLeadership()
	}
	if role == raft.StateCandidate {
		// Pre-votes bind nobody, so the votes may come from other absent members.
		n.quorums.ResetAdmissions()
	}
	previousLeaderID := n.leaderID
	n.role, n.leaderID = role, leaderID
	if leaderID != previousLeaderID {
		n.handleLeaderChange()
	}
	n.publishStatus()
}
