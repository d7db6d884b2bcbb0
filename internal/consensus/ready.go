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
			n.handleReadState(readState)
		}
		for _, raftMessage := range ready.Messages {
			switch raftMessage.GetType() {
			case raftpb.MsgStorageAppend:
				n.queueAppend(raftMessage, ready.MustSync)
			case raftpb.MsgStorageApply:
				n.queueApply(raftMessage.GetEntries(), raftMessage.GetResponses())
			case raftpb.MsgSnap:
				// tickLeader sends and repeats the request.
			default:
				n.sendRaft(raftMessage)
			}
		}
	}
}

func (n *Node) setHardState(hardState *raftpb.HardState) {
	if vote := hardState.GetVote(); vote != raft.None && (vote != n.vote || hardState.GetTerm() != n.term) {
		n.postponeCampaign()
	}
	if hardState.GetTerm() != n.term {
		n.leadership = nil
		n.reads.abandonRound()
	}
	n.term, n.vote, n.commitIndex = hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
}

// trackEntries records entries that Raft has added to its log, possibly in place of an uncommitted suffix.
func (n *Node) trackEntries(entries []*raftpb.Entry) {
	firstIndex := entries[0].GetIndex()
	if firstIndex <= n.lastIndex {
		n.loggedChanges = slices.DeleteFunc(n.loggedChanges, func(logged loggedChange) bool {
			return logged.index >= firstIndex
		})
		n.applies.unstable = slices.DeleteFunc(n.applies.unstable, func(entry *raftpb.Entry) bool {
			return entry.GetIndex() >= firstIndex
		})
	}
	n.lastIndex = entries[len(entries)-1].GetIndex()
	n.applies.unstable = append(n.applies.unstable, entries...)
	var err error
	if n.loggedChanges, err = appendLoggedChanges(n.loggedChanges, entries); err != nil {
		n.fail(err)
	}
}

func (n *Node) setRole(role raft.StateType, leaderID uint64) {
	if role != raft.StateLeader && n.leadership != nil {
		// The term is unchanged, so the followers have no other way to learn of this before their timeout.
		for _, id := range n.listPeerIDs() {
			n.sendControl(id, control{ResignedTerm: n.term})
		}
		n.leadership = nil
	}
	if role == raft.StateLeader && n.leadership == nil {
		n.leadership = newLeadership(n.now, n.lastIndex)
	}
	if role == raft.StateCandidate {
		// Pre-votes bind nobody, so the votes may come from other absent members.
		n.admittedAbsentIDs = nil
	}
	previousLeaderID := n.leaderID
	n.role, n.leaderID = role, leaderID
	if leaderID != previousLeaderID {
		n.handleLeaderChange(previousLeaderID)
	}
	n.publishStatus()
}

// handleRaftMessage passes a peer's message to Raft, unless recovery or the quorum rule forbids that.
func (n *Node) handleRaftMessage(from uint64, raftMessage *raftpb.Message) {
	if raftMessage.GetFrom() != from || raftMessage.GetTo() != n.id || n.recovery.phase == phaseProbing {
		return
	}
	isAdmitted := true
	switch raftMessage.GetType() {
	case raftpb.MsgApp:
		n.recordLeaderContact(raftMessage)
	case raftpb.MsgHeartbeat:
		n.recordLeaderContact(raftMessage)
		isAdmitted = n.checkHeartbeat(raftMessage)
	case raftpb.MsgSnap:
		n.recordLeaderContact(raftMessage)
		n.handleSnapshotRequest(raftMessage)
		return
	case raftpb.MsgPreVote, raftpb.MsgVote:
		isAdmitted = n.checkVoteRequest(raftMessage)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		isAdmitted = n.checkVoteResponse(raftMessage)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		isAdmitted = n.checkFollowerResponse(raftMessage)
	case raftpb.MsgTimeoutNow:
		isAdmitted = n.canCampaign()
	case raftpb.MsgReadIndex:
		// Raft would forward the request, and two members with stale leaders would pass it back and forth.
		isAdmitted = n.leadership != nil
	case raftpb.MsgReadIndexResp:
	default:
		isAdmitted = false
	}
	if isAdmitted {
		n.stepRaft(raftMessage)
	}
}

// stepRaft passes a message to Raft. Unless the message is routine traffic of the current leader or its followers,
// it also updates the mirror of Raft's state, on which the checks of the next message depend.
func (n *Node) stepRaft(raftMessage *raftpb.Message) {
	if err := n.raft.Step(raftMessage); err != nil {
		n.logger.Debug("Raft ignored a message", "type", raftMessage.GetType(), "error", err)
	}
	if raftMessage.GetTerm() != n.term || n.leaderID == raft.None {
		n.drainReady()
	}
}

// raiseTerm makes this member a follower without a leader in term, if that is above its own.
func (n *Node) raiseTerm(term uint64) {
	if term > n.term {
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}
