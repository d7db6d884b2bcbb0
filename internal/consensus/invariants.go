package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
)

// checkedState is what the previous call of checkInvariants saw.
type checkedState struct{ term, vote, appliedIndex uint64 }

func requireInvariant(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}

// checkInvariants runs after every input in a build with the tag "invariants".
func (n *Node) checkInvariants() {
	if !areInvariantsChecked || n.failure != nil || n.fetch.staged != nil {
		return
	}
	status, previous := n.raft.BasicStatus(), n.checked
	n.checked = checkedState{n.term, n.vote, n.applied.Index}
	mirror := [...]uint64{n.term, n.vote, n.commitIndex, n.leaderID, uint64(n.role)}
	expected := [...]uint64{status.GetTerm(), status.GetVote(), status.GetCommit(), status.Lead, uint64(status.RaftState)}
	requireInvariant(mirror == expected, "term, vote, commit index, leader and role are %v, Raft has %v", mirror, expected)
	requireInvariant((n.leadership != nil) == (n.role == raft.StateLeader), "leadership does not match role %v", n.role)
	requireInvariant(n.role == raft.StateFollower || n.recovery.IsTrusted(), "an untrusted member has role %v", n.role)
	requireInvariant(n.term >= previous.term && n.applied.Index >= previous.appliedIndex, "%+v follows %+v", n.checked, previous)
	requireInvariant(n.term > previous.term || previous.vote == raft.None || n.vote == previous.vote,
		"the vote of term %d changed from %x to %x", n.term, previous.vote, n.vote)
	requireInvariant(n.appends.durableTerm <= n.term, "durable term %d is above term %d", n.appends.durableTerm, n.term)
	indexes := []uint64{n.checkpoints.durable.Index, n.applied.Index, n.applies.queuedIndex, n.commitIndex, n.lastIndex}
	requireInvariant(slices.IsSorted(indexes), "checkpoint, applied, queued, commit and last index are %v", indexes)
	err := n.proposals.CheckInvariants()
	requireInvariant(err == nil, "%v", err)
}

// checkSentMessage verifies, in a build with the tag "invariants", that whatever sent promises is durable.
func (n *Node) checkSentMessage(sent *raftpb.Message) {
	if !areInvariantsChecked {
		return
	}
	requireInvariant(sent.GetType() != raftpb.MsgApp || !slices.ContainsFunc(sent.GetEntries(), isPlaceholder),
		"an append to %x has a placeholder", sent.GetTo())
	// See handleCommitted.
	isCommitAcknowledged := sent.GetType() == raftpb.MsgAppResp && sent.GetIndex() <= n.commitIndex
	requireInvariant(!n.recovery.IsProbing() || isCommitAcknowledged, "a member without a rejoin floor sent %v", sent.GetType())
	queue := &n.appends
	requireInvariant(n.isPromiseDurable(sent), "%v to %x has term %d, log term %d and index %d, the log has synced term %d, vote %x and %+v",
		sent.GetType(), sent.GetTo(), sent.GetTerm(), sent.GetLogTerm(), sent.GetIndex(), queue.durableTerm, queue.durableVote, queue.durableLast)
}

// isPromiseDurable states, for each type of message that a member sends, what its log must have synced first.
func (n *Node) isPromiseDurable(sent *raftpb.Message) bool {
	queue, term := &n.appends, sent.GetTerm()
	if sent.GetReject() {
		return true
	}
	switch sent.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		// The rejoin protocol's fence relies on this bound. The log position of a pre-vote binds nobody.
		return queue.durableTerm+1 >= term
	case raftpb.MsgVote:
		claimed := logentry.Position{Term: sent.GetLogTerm(), Index: sent.GetIndex()}
		return queue.durableTerm == term && queue.durableVote == n.id && queue.durableLast == claimed
	case raftpb.MsgVoteResp:
		return queue.durableTerm > term || queue.durableTerm == term && queue.durableVote == sent.GetTo()
	case raftpb.MsgAppResp:
		return queue.durableTerm > term || queue.durableTerm == term && queue.getRecoverableLast().Index >= sent.GetIndex()
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow, raftpb.MsgReadIndexResp:
		// No later process may lead this term. The entries need not be durable: the leader counts itself only once they are.
		return queue.durableTerm >= term
	case raftpb.MsgHeartbeatResp, raftpb.MsgReadIndex:
		// These state only that the sender has not voted in a later term yet, which a restart cannot undo.
		return true
	default:
		return false
	}
}
