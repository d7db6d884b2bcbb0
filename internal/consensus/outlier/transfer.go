package outlier

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// These are multiples of the election timeout. Without minLeadershipTimeoutCount, voters that are all impaired would
	// pass leadership around continuously. A failed transfer blocks writes for one timeout.
	minLeadershipTimeoutCount = 2
	transferRetryTimeoutCount = 5
	// starvedStallTimeoutCount bounds the duration of an operation on the log that a lack of processors explains.
	starvedStallTimeoutCount = 10
	// priorityDelay is how long a preferred voter must have been healthy, and its leader in office. It doubles with each
	// attempt of that leader, up to maxPriorityDelay.
	priorityDelay    = 3 * time.Second
	maxPriorityDelay = 5 * time.Minute
)

// Leader is the state of this member as the leader.
type Leader struct {
	Now, StartTime time.Duration
	// WriteDuration and ReadDuration are those of the operations on the log that are in progress.
	WriteDuration, ReadDuration time.Duration
	// CommitsWithoutOwnLog reports that a quorum has committed entries that this member has not synced.
	CommitsWithoutOwnLog bool
	// IsLagging is that field of Member.
	IsLagging bool
}

// Successor is a voter that answers the leader and accepts its entries.
type Successor struct{ ID, MatchIndex uint64 }

// transferState describes the attempts of the leadership that began at startTime.
type transferState struct{ startTime, retryTime, priorityTime, priorityBackoff time.Duration }

// IsReluctant reports whether this member should campaign only after the others.
func (j *Judge) IsReluctant() bool {
	return j.verdict.Cause != CauseNone || j.now < j.takeover.accusationEndTime
}

// getRank orders the successors: healthy ones by priority, then those without a report, and last the slow ones.
func (j *Judge) getRank(id uint64) int64 {
	switch report := j.findReport(id); {
	case report == nil:
		return 0
	case report.Cause != CauseNone || !report.CanLead:
		return math.MinInt64
	default:
		return int64(report.Priority)
	}
}

// ChooseSuccessor returns the most suitable of successors that is not among unfitIDs, or zero.
func (j *Judge) ChooseSuccessor(successors []Successor, unfitIDs []uint64) uint64 {
	successors = slices.DeleteFunc(successors, func(s Successor) bool { return slices.Contains(unfitIDs, s.ID) })
	if len(successors) == 0 {
		return 0
	}
	return slices.MaxFunc(successors, func(a, b Successor) int {
		return cmp.Or(cmp.Compare(j.getRank(a.ID), j.getRank(b.ID)), cmp.Compare(a.MatchIndex, b.MatchIndex))
	}).ID
}

// PlanTransfer is called once per heartbeat, and returns the voter to which this leader must transfer, or zero.
//
// A leader is impaired if it is unfit, or if its log has stalled while a quorum commits without it. Without such a quorum
// no successor could start its term, and reads would stop too. A stalled read always counts: a successor can supply the
// follower that the quorum may be waiting for.
//
// A starved leader lags and stalls without any other fault, and so would a starved successor. It then needs another one.
func (j *Judge) PlanTransfer(leader Leader, unfitIDs []uint64, listSuccessors func() []Successor) (successorID uint64) {
	state, timeout := &j.transfer, j.config.ElectionTimeout
	if state.startTime != leader.StartTime {
		*state = transferState{startTime: leader.StartTime, priorityTime: leader.StartTime + priorityDelay}
	}
	if leader.Now-leader.StartTime < minLeadershipTimeoutCount*timeout || leader.Now < state.retryTime {
		return 0
	}
	isImpaired := slices.Contains(unfitIDs, j.config.MemberID)
	if leader.WriteDuration >= timeout {
		isImpaired = leader.CommitsWithoutOwnLog
	}
	switch {
	case isImpaired || leader.ReadDuration >= timeout:
		successors, stall := listSuccessors(), max(leader.WriteDuration, leader.ReadDuration)
		if (leader.IsLagging || stall >= timeout) && stall < starvedStallTimeoutCount*timeout && j.isStarved(j.config.MemberID) {
			successors = slices.DeleteFunc(successors, func(s Successor) bool { return j.isStarved(s.ID) })
		}
		successorID = j.ChooseSuccessor(successors, unfitIDs)
	case leader.Now >= state.priorityTime && slices.ContainsFunc(j.member.VoterIDs, j.isPreferred):
		others := slices.DeleteFunc(listSuccessors(), func(s Successor) bool { return !j.isPreferred(s.ID) })
		if successorID = j.ChooseSuccessor(others, unfitIDs); successorID != 0 {
			state.priorityBackoff = getNextBackoff(state.priorityBackoff, true, priorityDelay, maxPriorityDelay)
			state.priorityTime = leader.Now + state.priorityBackoff
		}
	}
	if successorID != 0 {
		state.retryTime = leader.Now + transferRetryTimeoutCount*timeout
	}
	return successorID
}

func (j *Judge) isStarved(id uint64) bool {
	report := j.findReport(id)
	return report != nil && report.Pause >= starvedPause
}

// isPreferred is false for the former leader of an unconfirmed takeover, which may be slow only while it leads.
func (j *Judge) isPreferred(id uint64) bool {
	other := j.findPeer(id)
	return other != nil && other.report.Priority > j.config.Priority && j.now-other.unhealthyTime >= priorityDelay &&
		id != j.takeover.formerLeaderID
}
