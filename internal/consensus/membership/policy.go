package membership

import "slices"

// Liveness is what the leader has observed of one member.
type Liveness struct {
	// IsActive reports that the member is the leader, or has answered it within an election timeout.
	IsActive bool
	// LacksData reports that the member acknowledges no entries until it has fetched a snapshot, finished its recovery or
	// ended a stall.
	LacksData bool
	// IsStalled reports that the member answers heartbeats, but has waited for seconds for one write of its log.
	IsStalled bool
	// IsCaughtUp reports that the member is active and that its log is close to the commit index.
	IsCaughtUp bool
	// IsLongSilent reports a silence or a stall that is long enough to record the member as absent.
	IsLongSilent bool
	// RelayIDs lists the leader, and the followers that the member has recently answered while it was trusted.
	RelayIDs []uint64
}

// CheckChange returns the leader's reason for refusing change, or the empty Refusal.
func (m Membership) CheckChange(change Change, getLiveness func(id uint64) Liveness) Refusal {
	changed, refusal := m.ApplyChange(change, m.Index+1)
	voterIDs := changed.ListVoterIDs()
	if refusal != "" || slices.Equal(voterIDs, m.ListVoterIDs()) {
		return refusal
	}
	activeIDs := slices.DeleteFunc(changed.ListVoterIDs(), func(id uint64) bool {
		liveness := getLiveness(id)
		return !liveness.IsActive || liveness.LacksData
	})
	switch {
	case len(voterIDs) > MaxVoterCount:
		return ErrTooManyVoters
	case change.Operation == OperationPromote && !getLiveness(change.Member.ID).IsCaughtUp:
		return ErrLearnerBehind
	case change.Operation == OperationAdd && len(voterIDs) == 2:
		// As in etcd, a sole voter can add a second one directly, and then waits for it to start.
		return ""
	case len(activeIDs) < GetMajority(len(voterIDs)):
		return ErrQuorumEndangered
	default:
		return ""
	}
}

// PlanAbsence returns the change that records the other voters as absent once the cluster has long run on a bare
// majority, or that clears the record as soon as one of them is back. An empty record is also needed after a change of
// the voters, because any change that the new voters commit ends the quorums of the previous ones.
// A voter that answers every present follower is not absent: with them it is a majority that outlasts the leader.
func (m Membership) PlanAbsence(getLiveness func(id uint64) Liveness) (change Change, isNeeded bool) {
	change.Operation = operationSetAbsent
	if len(m.PreviousVoterIDs) > 0 {
		return change, true
	}
	if len(m.AbsentIDs) > 0 {
		isBack := func(id uint64) bool { return getLiveness(id).IsActive && !getLiveness(id).IsStalled }
		return change, slices.ContainsFunc(m.AbsentIDs, isBack) || m.hasReachableVoter(m.AbsentIDs, getLiveness)
	}
	voterCount := len(m.ListVoterIDs())
	change.AbsentIDs = slices.DeleteFunc(m.ListVoterIDs(), func(id uint64) bool { return !getLiveness(id).IsLongSilent })
	return change, len(change.AbsentIDs) > 0 && voterCount-len(change.AbsentIDs) == GetMajority(voterCount) &&
		!m.hasReachableVoter(change.AbsentIDs, getLiveness)
}

// hasReachableVoter reports whether the RelayIDs of one of absentIDs include all voters outside absentIDs.
func (m Membership) hasReachableVoter(absentIDs []uint64, getLiveness func(id uint64) Liveness) bool {
	return slices.ContainsFunc(absentIDs, func(absentID uint64) bool {
		coveredIDs := slices.Concat(absentIDs, getLiveness(absentID).RelayIDs)
		return !slices.ContainsFunc(m.ListVoterIDs(), func(id uint64) bool { return !slices.Contains(coveredIDs, id) })
	})
}
