package consensus

import (
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// campaignStagger separates the campaigns of the voters after a leader is lost, which avoids split votes.
	campaignStagger = 2 * TickInterval
	// leaderlessTimeoutCount is the number of election timeouts for which requests wait for a leader.
	leaderlessTimeoutCount = 5
)

// electionTimer replaces Raft's own follower timer, which has neither a fast path nor a seedable random source.
type electionTimer struct {
	leaderlessSince time.Duration
	campaignTime    time.Duration
	// backoff is the base delay after a campaign or a vote. It doubles until a leader is known.
	backoff time.Duration
	// unfitIDs are the members that would be poor leaders.
	unfitIDs []uint64
}

// HandleDisconnect starts an election at once if the leader closed its connection. If the leader is alive, the other
// voters still hear from it and ignore the pre-vote.
func (n *Node) HandleDisconnect(from uint64) {
	n.update(func() {
		if from == n.leaderID && n.fetch.staged == nil {
			n.suspectLeader()
		}
		if n.leadership != nil {
			n.leadership.getFollower(from).isDisconnected = true
		}
	})
}

// SetUnfitLeaders names the members that should not lead. None of them is chosen as a successor, and if this member
// is one, it hands over leadership and campaigns only after the others.
func (n *Node) SetUnfitLeaders(ids []uint64) {
	n.update(func() { n.election.unfitIDs = ids })
}

func (n *Node) isUnfit(id uint64) bool { return slices.Contains(n.election.unfitIDs, id) }

func (n *Node) suspectLeader() {
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

func (n *Node) handleLeaderChange(previousLeaderID uint64) {
	n.reads.abandonRound()
	timer := &n.election
	if n.leaderID != raft.None {
		timer.backoff, timer.campaignTime = 0, 0
		n.metrics.recordLeader(n.term)
		n.logger.Info("leader known", "leader", types.ID(n.leaderID).String(), "term", n.term)
		return
	}
	timer.leaderlessSince = n.now
	// The voters campaign in a fixed order, starting after the lost leader.
	voterIDs := n.applied.Membership.ListVoterIDs()
	rank := slices.Index(voterIDs, n.id) - slices.Index(voterIDs, previousLeaderID) - 1
	if rank < 0 {
		rank += len(voterIDs)
	}
	timer.campaignTime = max(timer.campaignTime, n.now+TickInterval/5+time.Duration(rank)*campaignStagger)
}

func (n *Node) isLeaderOverdue() bool {
	return n.leaderID == raft.None && n.fetch.staged == nil &&
		n.now-n.election.leaderlessSince >= leaderlessTimeoutCount*n.config.ElectionTimeout
}

func (n *Node) canCampaign() bool {
	if n.recovery.phase != phaseTrusted || !n.applied.Membership.isVoter(n.id) {
		return false
	}
	// This member's own vote counts toward the limit on absent voters.
	return n.admitResponse(n.id)
}

func (n *Node) tickElection() {
	timer := &n.election
	if n.leaderID != raft.None {
		if timeout := n.getLeaderTimeout(); n.now-n.silence.lastLeaderContact >= timeout {
			n.logger.Warn("leader is silent", "leader", types.ID(n.leaderID).String(), "timeout", timeout)
			n.suspectLeader()
		}
		return
	}
	if n.now < timer.campaignTime || n.isUnfit(n.id) && n.now-timer.leaderlessSince < n.config.ElectionTimeout {
		return
	}
	n.admittedAbsentIDs = nil
	if n.canCampaign() {
		n.postponeCampaign()
		_ = n.raft.Campaign() // It never fails.
		n.drainReady()
	}
}

// postponeCampaign gives the campaign that this member started or voted for the time to finish.
func (n *Node) postponeCampaign() {
	timer := &n.election
	timer.backoff = min(max(2*timer.backoff, n.config.ElectionTimeout/8), 2*n.config.ElectionTimeout)
	timer.campaignTime = n.now + timer.backoff + time.Duration(n.config.Random.Int64N(int64(timer.backoff)))
}

// checkVoteRequest reports whether Raft may consider a request for a vote or a pre-vote.
func (n *Node) checkVoteRequest(request *raftpb.Message) bool {
	if request.GetType() == raftpb.MsgPreVote && request.GetTerm() > n.term+1 {
		// A pre-vote for term T is granted only from term T-1. So no campaign is more than one term ahead of a
		// quorum, which is the bound that recovery relies on.
		n.drainReady()
		if n.leaderID != raft.None {
			return false
		}
		n.raiseTerm(request.GetTerm() - 1)
	}
	candidateLast := logPosition{Term: request.GetLogTerm(), Index: request.GetIndex()}
	return !candidateLast.isBefore(n.recovery.floor)
}

// checkVoteResponse reports whether Raft may count a vote or a pre-vote.
func (n *Node) checkVoteResponse(response *raftpb.Message) bool {
	if response.GetReject() {
		return true
	}
	if response.GetType() == raftpb.MsgPreVoteResp {
		// Raft would also count a delayed grant from the previous campaign.
		return n.role == raft.StatePreCandidate && response.GetTerm() == n.term+1 && n.admitResponse(response.GetFrom())
	}
	return n.role == raft.StateCandidate && response.GetTerm() == n.term && n.admitResponse(response.GetFrom())
}
