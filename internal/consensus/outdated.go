package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// This file collects the evidence that a member's data is incomplete, or older than a change of the voters.

// soleVoterDelay exceeds the longest delay between a peer's attempts to connect.
const soleVoterDelay = 1500 * time.Millisecond

// RecordDataLoss durably records that the member of log has lost synced data, which may have added any number of
// voters. Until it has caught up, its reports cover no quorum, and its disk cannot be attested.
func RecordDataLoss(log *wal.Log) error { return log.MarkIncomplete(rejoin.UnknownVoterCount, true) }

// recordPriorVoters stores how many voters an untrusted member can have had. It must precede the first append step.
func (n *Node) recordPriorVoters() error {
	latest := n.quorums.GetLatestMembership()
	voterCount := len(latest.ListVoterIDs())
	if n.config.ListForgottenMembers != nil {
		n.forgottenMembers = n.config.ListForgottenMembers(latest)
	}
	if len(n.forgottenMembers) > 0 {
		n.logger.Warn("the data may be an old copy: it lacks members that the member file or --initial-cluster names",
			"members", n.forgottenMembers)
		// This is durable before the member file can be overwritten with the old list.
		return n.config.Log.MarkIncomplete(rejoin.UnknownVoterCount, false)
	}
	n.config.Log.RaisePriorVoterCount(voterCount)
	return nil
}

// isAwaitingContact reports whether an unverified sole voter still gives voters that it has forgotten the time to connect.
// The first start of a new cluster has no delay.
func (n *Node) isAwaitingContact() bool {
	return n.recovery.IsProbing() && n.config.Log.GetPriorVoterCount() == 1 && n.lastIndex > 1 &&
		n.now-n.contacts.GetStartTime() < soleVoterDelay
}

// checkSoleVoter handles a message to a member whose applied membership has no other voter. Only this member can have
// appended the entry that added a second one, so a voter that its log lacks proves that the log is an old copy.
func (n *Node) checkSoleVoter(from uint64, received *message) {
	voterMessageTypes := []raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgPreVote, raftpb.MsgVote,
	}
	isFromVoter := received.kind == messageRaft && slices.Contains(voterMessageTypes, received.raft.GetType()) ||
		received.control.Probe != nil && received.control.Probe.IsFromVoter
	switch {
	case n.applied.Index == 0:
		// The founder of a cluster that has grown since lists only itself while its storage is missing.
	case !isFromVoter || len(membership.ListVoterIDs(n.quorums.ListQuorumRules())) > 1:
	case n.recovery.IsTrusted():
		// Its answers would depose the leader of the others, or give them a floor from a log that they do not share.
		n.fail(fmt.Errorf("member %x is a voter, but the log has no voter besides this member: %w", from, ErrLogRolledBack))
	default:
		n.config.Log.RaisePriorVoterCount(rejoin.UnknownVoterCount)
	}
}
