package outlier

import (
	"cmp"
	"slices"
	"time"
)

const (
	// candidacyDelay lets the candidates hear of each other, so that only one campaigns.
	candidacyDelay = 2 * activeProbeInterval
	// fullLinkDelay is the queueing delay from which a leader regards its links to a majority as full.
	fullLinkDelay = slotDuration
	// campaignRetryDelay separates the campaigns of one member.
	campaignRetryDelay = 2 * time.Second
	// After a takeover, the former leader's queues have confirmationDelay to drain before its delays count as evidence.
	confirmationDelay = 2 * time.Second
	// Without such evidence, the next takeover needs a leader that has been healthy for a backoff between these bounds, or
	// maxTakeoverBackoff in any state.
	minTakeoverBackoff = 4 * time.Second
	maxTakeoverBackoff = 10 * time.Minute
)

// takeoverState limits the replacements of slow leaders. Only the leader's links carry the log, so nothing but a trial
// tells a slow leader from a load that would fill the links of any. A takeover is confirmed if the former leader is an
// outlier as a follower too, and the new one is healthy. Until then
// its supporters, who are a majority, support no other.
type takeoverState struct {
	// This member last supported a takeover from suspectID at supportTime, when that leader added suspectDelay.
	suspectID                 uint64
	supportTime, suspectDelay time.Duration
	// candidacyTime is the last evaluation without a majority for this member, and campaignTime its last campaign.
	candidacyTime, campaignTime time.Duration

	// formerLeaderID is zero unless the takeover at changeTime is unconfirmed.
	formerLeaderID      uint64
	changeTime, backoff time.Duration
	// unhealthyTime is the last evaluation at which the leader was missing, or not clearly healthy.
	unhealthyTime time.Duration
	// slowTime is the last evaluation at which this member found the leader slow, or was accused.
	slowTime time.Duration
	// accusationEndTime follows the last evaluation at which a majority found this member a slow leader.
	accusationEndTime time.Duration
}

// isAccused reports whether a majority finds member id a slow leader.
func (j *Judge) isAccused(id uint64) bool {
	accuserIDs := j.listVoters(func(r *Report) bool { return r.FindsLeaderSlow && r.LeaderID == id })
	return len(accuserIDs) >= j.getMajority()
}

// ExpectsTakeover reports that this member supports a takeover, or that a majority finds it a slow leader.
func (j *Judge) ExpectsTakeover() bool {
	return j.report.SupportsTakeover || j.isAccused(j.config.MemberID) && j.takeover.formerLeaderID == 0
}

// HasFullLinks reports whether this member is a slow leader for a majority, and pauses do not explain that. The
// accusations can wait on the same links, so its own round trips count too.
func (j *Judge) HasFullLinks() bool {
	queueingDelay := j.getMajorityValue(func(id uint64) time.Duration {
		if found := j.findPeer(id); found != nil {
			return max(1, found.getQueueingDelay(), j.now-found.receiveTime-maxProbeInterval)
		}
		return 1
	})
	return (j.isAccused(j.config.MemberID) || queueingDelay >= fullLinkDelay) && j.pauses.typical < minOutlierDelay
}

// getLeaderSlowness returns the leader's delay in percent of the threshold for a replacement by candidate, or zero.
func (j *Judge) getLeaderSlowness(candidate *Report) int64 {
	leader := j.findPeer(j.member.LeaderID)
	if leader == nil || leader.report.IsLoaded || candidate.LeaderID != j.member.LeaderID || candidate.LeaderDelay == 0 ||
		!candidate.CanLead || candidate.Cause != CauseNone {
		return 0
	}
	delay := leader.roundTrips.typical
	if candidate.Priority < leader.report.Priority {
		delay = leader.getQueueingDelay() // The operator has accepted the distance.
	}
	return int64(100 * max(delay, leader.report.Pause) / getThreshold(candidate.LeaderDelay))
}

func (j *Judge) evaluateLeader() (mustCampaign bool) {
	state, report, leaderID := &j.takeover, &j.report, j.member.LeaderID
	var slowness int64
	for _, id := range j.member.VoterIDs {
		if candidate := j.findReport(id); candidate != nil && id != leaderID {
			slowness = max(slowness, j.getLeaderSlowness(candidate))
		}
	}
	report.FindsLeaderSlow = slowness > 100
	if j.isAccused(j.config.MemberID) {
		state.accusationEndTime = j.now + campaignRetryDelay
	}
	if leaderID == 0 || slowness > 50 || j.isTakeoverIneffective() || j.now < state.accusationEndTime {
		state.unhealthyTime = j.now
	}
	j.updateConfirmation()
	if report.FindsLeaderSlow || j.isAccused(j.config.MemberID) {
		// Under an intermittent delay that all members have, each leader is healthy for a while.
		if state.formerLeaderID != 0 && j.now-state.slowTime >= confirmationDelay/2 {
			state.backoff = min(2*state.backoff, maxTakeoverBackoff)
		}
		state.slowTime = j.now
	}
	report.SupportsTakeover = report.FindsLeaderSlow && state.formerLeaderID == 0
	report.IsCandidate = report.SupportsTakeover && j.getLeaderSlowness(report) > 100
	if report.SupportsTakeover {
		leader := j.findPeer(leaderID)
		state.suspectID, state.supportTime = leaderID, j.now
		state.suspectDelay = max(leader.roundTrips.typical, leader.report.Pause)
	}
	if !report.IsCandidate || !j.isChosenCandidate() {
		state.candidacyTime = j.now
	}
	if j.now-state.candidacyTime < candidacyDelay || j.now-state.campaignTime < campaignRetryDelay {
		return false
	}
	state.campaignTime = j.now
	return true
}

// isTakeoverIneffective reports that the leader after an unconfirmed takeover adds over half of the former leader's delay.
// Its slowness does not show that while the candidates have the same delay.
func (j *Judge) isTakeoverIneffective() bool {
	leader := j.findPeer(j.member.LeaderID)
	return j.takeover.formerLeaderID != 0 && leader != nil &&
		max(leader.getQueueingDelay(), leader.report.Pause) > j.takeover.suspectDelay/2
}

// isChosenCandidate reports whether a majority supports a takeover, and this is the first candidate by priority and id.
func (j *Judge) isChosenCandidate() bool {
	supporterIDs := j.listVoters(func(r *Report) bool { return r.SupportsTakeover && r.LeaderID == j.member.LeaderID })
	return len(supporterIDs) >= j.getMajority() && !slices.ContainsFunc(supporterIDs, func(id uint64) bool {
		other := j.findReport(id)
		return other.IsCandidate && cmp.Or(cmp.Compare(j.config.Priority, other.Priority), cmp.Compare(id, j.config.MemberID)) < 0
	})
}

func (j *Judge) updateConfirmation() {
	state, leaderID := &j.takeover, j.member.LeaderID
	if leaderID != 0 && state.suspectID != 0 && leaderID != state.suspectID {
		if j.now-state.supportTime <= campaignRetryDelay {
			isRepeated := j.now-state.changeTime < maxTakeoverBackoff
			state.backoff = getNextBackoff(state.backoff, isRepeated, minTakeoverBackoff, maxTakeoverBackoff)
			state.formerLeaderID, state.changeTime, state.unhealthyTime = state.suspectID, j.now, j.now
		}
		state.suspectID = 0
	}
	if state.formerLeaderID == 0 || j.now-state.changeTime < confirmationDelay {
		return
	}
	switch former := j.findReport(state.formerLeaderID); {
	case (former == nil || former.IsOutlier) && j.now-state.unhealthyTime >= confirmationDelay/2:
		state.formerLeaderID, state.backoff = 0, 0
	case j.now-state.unhealthyTime >= state.backoff || j.now-state.changeTime >= maxTakeoverBackoff:
		state.formerLeaderID = 0
	}
}
