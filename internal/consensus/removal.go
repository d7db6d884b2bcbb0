package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// A voter that does not know that a removal is committed still counts the removed member in its quorums. If that
// member stopped at once, a lost message or a restart could leave the others waiting for it forever. So it keeps
// answering, and spreads what it knows to be committed, until a majority of the others has durably learned of it.
type removalState struct {
	// confirmingIDs are the members that have confirmed this member's removal.
	confirmingIDs []uint64
	announceTime  time.Duration
}

// finishConfChanges makes the commit index durable, so that a restart does not fall back to the previous voters.
func (n *Node) finishConfChanges() {
	n.drainReady()
	n.queueAppend(nil, nil, true)
	if n.applied.Membership.IsRemoved(n.leaderID) {
		n.suspectLeader()
	}
}

func (n *Node) answerRemovedMember(id uint64, messages []message) {
	// Two removed members must not answer each other's confirmations forever.
	isRequest := func(received message) bool { return received.control.RemainingVoterIDs == nil }
	mayBeGivenUp := n.applied.getEpoch() < n.incarnations.GetEpoch()
	if mayBeGivenUp || n.appends.durableCommit < n.applied.Membership.Index || !slices.ContainsFunc(messages, isRequest) {
		return
	}
	voterIDs := n.applied.Membership.ListVoterIDs()
	if !slices.Contains(n.applied.Membership.PreviousVoterIDs, id) {
		// No quorum needs id: it was a learner, or a majority has stored a later change together with the commit index of
		// the removal. It may know none of the other voters, so this member's confirmation must suffice.
		voterIDs = []uint64{n.id}
	}
	n.sendControl(id, control{RemainingVoterIDs: voterIDs})
}

func (n *Node) handleRemovalConfirmation(from uint64, voterIDs []uint64) {
	state := &n.removal
	if !slices.Contains(state.confirmingIDs, from) {
		state.confirmingIDs = append(state.confirmingIDs, from)
	}
	majority := membership.GetMajority(len(voterIDs))
	if len(slices.DeleteFunc(voterIDs, func(id uint64) bool { return !slices.Contains(state.confirmingIDs, id) })) >= majority {
		n.fail(ErrRemoved)
	}
}

// announceAppliedPosition runs on a removed member, and on a leaderless one after any change of the voters: a new
// voter with the longest log refuses every vote, and can campaign only if it knows of its promotion.
func (n *Node) announceAppliedPosition() {
	isAnnouncing := n.applied.Membership.IsRemoved(n.id) || n.leaderID == raft.None && len(n.applied.Membership.PreviousVoterIDs) > 0
	if isAnnouncing && n.now >= n.removal.announceTime {
		n.removal.announceTime = n.now + n.config.HeartbeatInterval
		n.broadcastControl(control{Committed: new(n.applied.getLastPosition()), CommitEpoch: rejoin.GetEpoch(n.applied.MinTerm)})
	}
}
