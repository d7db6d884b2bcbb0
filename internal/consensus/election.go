package consensus

import (
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"
)

// HandleDisconnect starts an election at once if the leader closed its connection. If the leader is alive, the other
// voters still hear from it and ignore the pre-vote.
func (n *Node) HandleDisconnect(from uint64) {
	n.update(func() {
		n.outliers.HandleDisconnect(from)
		if from == n.leaderID && n.fetch.staged == nil {
			n.suspectLeader()
		}
		if n.leadership != nil {
			n.leadership.followers.RecordDisconnect(from)
		}
	})
}

// HandlePartialMessage counts the arrival of a part of a large message as contact. On a slow link, the heartbeats and
// responses behind that message can wait for longer than the election timeout.
func (n *Node) HandlePartialMessage(from uint64) {
	n.update(func() {
		n.outliers.RecordTraffic(n.now, from, false)
		switch {
		case n.leadership != nil:
			n.recordTransmission(from)
		case n.leaderID == raft.None && from == n.vote && n.election.IsVotePending(n.now):
			n.election.RecordCandidateContact(n.now)
		case from == n.leaderID:
			n.detector.RecordContact(n.now, n.term)
			if n.contacts.HasHeard(from) && min(n.getSilence(from), n.now-n.receivingNoticeTime) >= n.config.HeartbeatInterval {
				n.receivingNoticeTime = n.now
				n.sendControl(from, control{ReceivingTerm: n.term})
			}
		}
	})
}

// recordTransmission records that a large message to or from follower id is advancing. That keeps the leader in office,
// and confirms neither an entry nor a read.
func (n *Node) recordTransmission(id uint64) {
	lead := n.leadership
	if lead.followers.GetSilence(id, n.now) >= n.config.HeartbeatInterval {
		lead.transmissionExpiry = n.now + n.config.ElectionTimeout
		lead.followers.RecordResponse(id, n.now)
	}
}

func (n *Node) handleLeaderChange() {
	n.reads.AbandonRound()
	n.election.SetLeader(n.now, n.leaderID, n.applied.Membership.ListVoterIDs())
	if n.leaderID == n.id {
		n.detector.RecordElection(n.now - n.appends.voteTime)
	}
	if n.leaderID != raft.None {
		n.metrics.recordLeader(n.term)
		n.logger.Info("leader known", "leader", types.ID(n.leaderID).String(), "term", n.term)
	}
}

func (n *Node) isLeaderOverdue() bool {
	return n.fetch.staged == nil && n.election.IsLeaderOverdue(n.now)
}

func (n *Node) canCampaign() bool {
	if !n.recovery.IsTrusted() || !n.applied.Membership.IsVoter(n.id) || n.lacksCommittedEpoch(n.appends.durableLast.Term, n.term) {
		return false
	}
	// This member's own vote counts toward the limit on absent voters.
	return n.quorums.AdmitResponse(n.id)
}

func (n *Node) isVoteDurable() bool {
	return n.appends.durableTerm == n.term && n.appends.durableVote == n.vote
}

func (n *Node) tickElection() {
	if n.leaderID != raft.None && n.now >= n.detector.GetSuspicionTime(n.now) {
		n.logger.Warn("leader is silent", "leader", types.ID(n.leaderID).String(), "isOverloaded", n.detector.IsOverloaded(n.now))
		n.suspectLeader()
	}
	if n.leaderID == raft.None && !n.appends.isIdle() && !n.isLeaderOverdue() {
		// The responses to a pre-vote wait for the write, also this member's own, so the campaigns of all would end together.
		n.election.StaggerCampaign(n.now)
		return
	}
	// Until the term and the vote are durable, the last campaign is still in progress, and another would only raise the term.
	if !n.election.IsCampaignDue(n.now) || !n.isVoteDurable() {
		return
	}
	if n.role != raft.StateFollower && !n.canCampaign() {
		// No campaign replaces the last one, whose votes Raft keeps, so its admissions must stay too.
		return
	}
	n.quorums.ResetAdmissions()
	if n.canCampaign() {
		n.election.PostponeCampaign(n.now)
		_ = n.raft.Campaign() // It never fails.
		n.drainReady()
	}
}
