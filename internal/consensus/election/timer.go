// Package election decides when a member suspects its leader, when it campaigns, and when a leader has lost its quorum.
// It replaces Raft's own follower timer, which has neither a fast path nor a seedable random source. Its decisions
// affect only liveness. Every time is a parameter, read from the monotonic clock.
package election

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// minCampaignDelay lets the other voters notice the loss of the leader too, or they would ignore the pre-vote.
	minCampaignDelay = 2 * time.Millisecond
	// campaignStagger separates the campaigns of the voters after a leader is lost, which avoids split votes.
	campaignStagger = 20 * time.Millisecond
	// leaderlessTimeoutCount is the number of election timeouts for which requests wait for a leader.
	leaderlessTimeoutCount = 5
)

// Config identifies a member and holds its timing parameters.
type Config struct {
	MemberID          uint64
	HeartbeatInterval time.Duration
	ElectionTimeout   time.Duration
	Random            *rand.Rand
}

// Timer schedules the campaigns of one member. It is not safe for concurrent use.
type Timer struct {
	config          Config
	leaderID        uint64
	leaderlessSince time.Duration
	campaignTime    time.Duration
	// staggerDelay is this member's offset in the order of the campaigns since the last leader was lost.
	staggerDelay time.Duration
	// backoff is the base delay after a campaign or a vote. It doubles until a leader is known.
	backoff time.Duration
	// voteDelay is the longest time that a late vote has taken since the last leader was lost.
	voteDelay time.Duration
	// roundTrip is the argument of SetRoundTrip.
	roundTrip   time.Duration
	voteEndTime time.Duration
	isReluctant bool
}

// NewTimer returns the Timer of a member that starts at now, without a leader.
func NewTimer(config Config, now time.Duration) *Timer {
	return &Timer{config: config, leaderlessSince: now}
}

// SetReluctant sets whether this member would be a poor leader, and so campaigns only after the others.
func (t *Timer) SetReluctant(isReluctant bool) { t.isReluctant = isReluctant }

// SetRoundTrip sets the recent peak of the round trip to a majority, which is what one phase of a campaign can take.
func (t *Timer) SetRoundTrip(roundTrip time.Duration) {
	t.roundTrip = min(roundTrip, t.config.ElectionTimeout)
}

// RecordCandidateContact records a vote for another member, or a part of a message from that member. A campaign of a
// third gets no support for about as long as this member would delay its own.
func (t *Timer) RecordCandidateContact(now time.Duration) {
	t.voteEndTime = now + max(t.roundTrip, 3*t.config.ElectionTimeout/16)
	t.campaignTime = max(t.campaignTime, t.voteEndTime)
}

// IsVotePending reports whether the campaign for which this member has voted may be about to succeed.
func (t *Timer) IsVotePending(now time.Duration) bool { return now < t.voteEndTime }

// SetLeader records a change of the leader. leaderID is zero if it was lost. voterIDs is sorted.
func (t *Timer) SetLeader(now time.Duration, leaderID uint64, voterIDs []uint64) {
	previousLeaderID := t.leaderID
	t.leaderID = leaderID
	if leaderID != 0 {
		t.backoff, t.campaignTime, t.voteDelay, t.voteEndTime = 0, 0, 0, 0
		return
	}
	t.leaderlessSince = now
	// The voters campaign in a fixed order, starting after the lost leader.
	rank := slices.Index(voterIDs, t.config.MemberID) - slices.Index(voterIDs, previousLeaderID) - 1
	if rank < 0 {
		rank += len(voterIDs)
	}
	t.staggerDelay = time.Duration(rank) * campaignStagger
	t.StaggerCampaign(now + minCampaignDelay)
}

// StaggerCampaign keeps the order of the voters' campaigns if none can start before startTime.
func (t *Timer) StaggerCampaign(startTime time.Duration) {
	t.campaignTime = max(t.campaignTime, startTime+t.staggerDelay)
}

// HasPrecedence reports whether this member's pre-vote should win over a concurrent one of rivalID with an equal log.
// That ends when a leader is overdue, because this member may reach no majority.
func (t *Timer) HasPrecedence(now time.Duration, rivalID uint64) bool {
	return t.config.MemberID < rivalID && !t.isReluctant && !t.IsLeaderOverdue(now)
}

// GetLeaderlessDuration returns the time for which this member has waited for a leader, or zero if it has one.
func (t *Timer) GetLeaderlessDuration(now time.Duration) time.Duration {
	if t.leaderID != 0 {
		return 0
	}
	return now - t.leaderlessSince
}

// IsLeaderOverdue reports whether requests should no longer wait for a leader.
func (t *Timer) IsLeaderOverdue(now time.Duration) bool {
	return t.GetLeaderlessDuration(now) >= leaderlessTimeoutCount*t.config.ElectionTimeout
}

// GetCampaignTime returns the earliest time at which IsCampaignDue can be true.
func (t *Timer) GetCampaignTime() time.Duration { return t.campaignTime }

// IsCampaignDue reports whether this member should campaign, provided that it is a trusted voter.
func (t *Timer) IsCampaignDue(now time.Duration) bool {
	return t.leaderID == 0 && now >= t.campaignTime &&
		(!t.isReluctant || now-t.leaderlessSince >= t.config.ElectionTimeout)
}

// PostponeCampaign gives the campaign that this member started or voted for the time to finish.
func (t *Timer) PostponeCampaign(now time.Duration) {
	t.backoff = min(max(2*t.backoff, t.config.ElectionTimeout/8, t.roundTrip), 2*t.config.ElectionTimeout)
	t.campaignTime = now + t.backoff + time.Duration(t.config.Random.Int64N(int64(t.backoff)))
}

// RecordLateVote records a vote that arrived delay after its request, when the campaign had already timed out.
func (t *Timer) RecordLateVote(delay time.Duration) { t.voteDelay = max(t.voteDelay, delay) }

// GetVoteDelay returns the maximum delay passed to RecordLateVote since a leader was last known.
func (t *Timer) GetVoteDelay() time.Duration { return t.voteDelay }

// HandleRejoin restarts the wait for a leader. Members that rejoin together must not campaign together.
func (t *Timer) HandleRejoin(now time.Duration) {
	t.leaderlessSince = now
	t.PostponeCampaign(now)
}

// HandleSnapshot restarts the wait for a leader, which Raft has only forgotten by restarting from a snapshot.
func (t *Timer) HandleSnapshot(now time.Duration) {
	t.leaderlessSince, t.campaignTime = now, now+t.config.ElectionTimeout
}
