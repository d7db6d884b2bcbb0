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

// exchangeEpoch spreads the knowledge that an epoch has a committed entry, with every message that can spread its terms. It
// includes members that are unknown or removed, because those are properties of one branch.
func (n *Node) exchangeEpoch(from uint64, encodedIncarnations []byte) {
	switch epoch := rejoin.DecodeEpoch(encodedIncarnations); {
	case len(encodedIncarnations) == 0, n.fetch.staged != nil:
	case epoch < n.incarnations.GetEpoch():
		n.sendControl(from, control{Incarnations: n.incarnations.GetEncoding()})
	default:
		n.recordCommittedEpoch(epoch)
	}
}

// recordCommittedEpoch stores epoch no later than any of its terms, and deposes a leader of an earlier one.
func (n *Node) recordCommittedEpoch(epoch uint64) {
	if n.incarnations.RaiseEpoch(epoch) {
		n.incarnations.encodeField()
		n.queueIncarnations()
	}
	n.raiseTerm(rejoin.GetFirstTerm(epoch))
}

// lacksCommittedEpoch reports whether a log that ends in lastTerm cannot lead term. Raft's own comparison of the logs
// misses that among given-up voters, which can be a quorum of a membership that only they have. Only a further
// attestation, with a later epoch, can continue from such a log.
func (n *Node) lacksCommittedEpoch(lastTerm, term uint64) bool {
	epoch := n.incarnations.GetEpoch()
	return rejoin.GetEpoch(lastTerm) < epoch && rejoin.GetEpoch(term) <= epoch
}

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
// or a voter that it does not know.
func (n *Node) isMessageGivenUp(from uint64, received *message) bool {
	epoch := n.applied.getEpoch()
	if received.control.RemainingVoterIDs != nil {
		// A member without a state has applied no epoch, but can know of one. An earlier release names none.
		return !n.applied.Membership.IsRemoved(n.id) && received.control.AppliedEpoch < max(epoch, n.incarnations.GetEpoch())
	}
	if epoch == 0 {
		return false
	}
	_, isMember := n.applied.Membership.FindMember(from)
	if received.raft != nil {
		return !isMember && rejoin.GetEpoch(received.raft.GetTerm()) < epoch
	}
	content := &received.control
	return content.AppliedEpoch < epoch && !isMember && content.Probe != nil && content.Probe.IsFromVoter
}
