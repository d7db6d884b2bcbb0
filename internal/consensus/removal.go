package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A voter that does not know that a removal is committed still counts the removed member in its quorums. If that
// member stopped at once, a lost message or a restart could leave the others waiting for it forever. So it keeps
// answering, and spreads what it knows to be committed, until a majority of the others has durably learned of it.
type removalState struct {
	// confirmingIDs are the members that have confirmed this member's removal.
	confirmingIDs []uint64
	announceTime  time.Duration
}

func (n *Node) isRemoved(id uint64) bool { return slices.Contains(n.applied.Membership.RemovedIDs, id) }

// finishConfChanges makes the commit index durable, so that a restart does not fall back to the previous voters.
func (n *Node) finishConfChanges() {
	n.drainReady()
	n.queueAppend(&raftpb.Message{}, true)
	if n.isRemoved(n.leaderID) {
		n.suspectLeader()
	}
}

func (n *Node) answerRemovedMember(id uint64, messages []message) {
	// Two removed members must not answer each other's confirmations forever.
	isRequest := func(received message) bool { return received.control.RemainingVoterIDs == nil }
	if n.appends.durableCommit >= n.applied.Membership.Index && slices.ContainsFunc(messages, isRequest) {
		n.sendControl(id, control{RemainingVoterIDs: n.applied.Membership.ListVoterIDs()})
	}
}

func (n *Node) handleRemovalConfirmation(from uint64, voterIDs []uint64) {
	state := &n.removal
	if !slices.Contains(state.confirmingIDs, from) {
		state.confirmingIDs = append(state.confirmingIDs, from)
	}
	majority := getMajority(len(voterIDs))
	if len(slices.DeleteFunc(voterIDs, func(id uint64) bool { return !slices.Contains(state.confirmingIDs, id) })) >= majority {
		n.fail(ErrRemoved)
	}
}

// announceAppliedPosition runs on a removed member, and on a leaderless one after any change of the voters: a new
// voter with the longest log refuses every vote, and can campaign only if it knows of its promotion.
func (n *Node) announceAppliedPosition() {
	isAnnouncing := n.isRemoved(n.id) || n.leaderID == raft.None && len(n.applied.Membership.PreviousVoterIDs) > 0
	if isAnnouncing && n.now >= n.removal.announceTime {
		n.removal.announceTime = n.now + n.config.HeartbeatInterval
		for _, id := range n.listPeerIDs() {
			n.sendControl(id, control{Committed: &logPosition{Term: n.applied.Term, Index: n.applied.Index}})
		}
	}
}

// handleCommitted advances the commit index of a member that has no leader to learn it from.
func (n *Node) handleCommitted(from uint64, position logPosition) {
	n.drainReady()
	term, err := n.config.Log.Term(position.Index)
	if n.leaderID != raft.None || position.Index <= n.commitIndex || err != nil || term != position.Term {
		return
	}
	// Raft takes a commit index only from a leader. The acknowledgement is true, should the sender lead by then.
	_ = n.raft.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &from, Term: new(n.term), Index: &position.Index, LogTerm: &term, Commit: &position.Index,
	})
	n.suspectLeader()
}
