package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// This file keeps a member with entries that an epoch has given up from affecting the others. Such a member adopts the
// current Raft term at once, and until it is compared with the leader's log it looks like one that only lags.
//
// Invariant: a peer's index counts only together with the term, or at least the epoch, of its entry.

// addAcknowledgedTerm sets LogTerm in the acknowledgement of an earlier epoch's entry, and returns false if that must not be
// sent. Raft acknowledges its commit index without a comparison.
func (n *Node) addAcknowledgedTerm(sent *raftpb.Message) (canSend bool) {
	epoch := rejoin.GetEpoch(sent.GetTerm())
	if sent.GetType() != raftpb.MsgAppResp || sent.GetReject() || sent.GetIndex() == 0 || n.applied.getEpoch() >= epoch {
		return true
	}
	term, err := n.config.Log.Term(sent.GetIndex())
	if rejoin.GetEpoch(term) < epoch {
		sent.LogTerm = &term
	}
	return err == nil
}

// isAcknowledgementGivenUp reports whether a follower has acknowledged an entry that this leader's log lacks. An earlier
// release names no term. An entry that was truncated here is committed, so its acknowledgement commits nothing.
func (n *Node) isAcknowledgementGivenUp(response *raftpb.Message) bool {
	if response.GetLogTerm() == 0 {
		return response.GetIndex() > n.lastIndex && rejoin.GetEpoch(n.term) > 0
	}
	term, err := n.config.Log.Term(response.GetIndex())
	return !errors.Is(err, raft.ErrCompacted) && (err != nil || term != response.GetLogTerm())
}

// isMessageGivenUp reports whether received states a membership that the applied epoch has given up: this member's removal,
// or a voter that it does not know. An answer would pass the current term to members that can form a quorum of their own.
func (n *Node) isMessageGivenUp(from uint64, received *message) bool {
	epoch := n.applied.getEpoch()
	if epoch == 0 {
		return false
	}
	_, isMember := n.applied.Membership.FindMember(from)
	if received.raft != nil {
		return !isMember && rejoin.GetEpoch(received.raft.GetTerm()) < epoch
	}
	content := &received.control
	return content.AppliedEpoch < epoch &&
		(content.RemainingVoterIDs != nil || !isMember && content.Probe != nil && content.Probe.IsFromVoter)
}
