package consensus

import (
	"slices"
	"time"
)

const (
	// absenceTimeout is the time for which a cluster runs on a bare majority before it records the rest as absent.
	absenceTimeout = 30 * time.Second
	// maxPromotionLag is the number of entries by which a learner may trail the commit index and be promoted.
	maxPromotionLag = 1000
)

// sequenceChange appends the first queued membership change, once the previous one and the term's first entry are
// applied. It reports whether it appended an entry.
func (n *Node) sequenceChange() bool {
	lead := n.leadership
	if n.applied.Index < lead.lastChangeIndex {
		return false
	}
	changeRecord := lead.changes[0]
	change, err := changeRecord.decodeChange()
	if err != nil {
		n.logger.Warn("dropping a malformed membership change", "error", err)
		lead.changes = lead.changes[1:]
		return false
	}
	change.Refusal = n.checkChange(change)
	// A new leader has not heard from its followers yet, so it cannot tell which are active.
	isUndecided := change.Refusal == ErrQuorumEndangered || change.Refusal == ErrLearnerBehind
	if isUndecided && n.now-lead.startTime < 2*n.config.HeartbeatInterval {
		return false
	}
	changeRecord.payload = mustMarshalJSON(change)
	if confChange := change.getConfChange(); confChange != nil {
		confChange.Context = encodeEntryData(n.readStamp(), []record{changeRecord})
		if n.raft.ProposeConfChange(confChange) != nil {
			return false
		}
	} else if !n.appendRecords([]record{changeRecord}) {
		return false
	}
	lead.changes, lead.lastChangeIndex = lead.changes[1:], n.lastIndex+1
	return true
}

// checkChange returns the reason for refusing change, or the empty Refusal.
func (n *Node) checkChange(change Change) Refusal {
	current := n.applied.Membership
	changed, refusal := current.applyChange(change, n.lastIndex+1)
	voterIDs := changed.ListVoterIDs()
	if refusal != "" || slices.Equal(voterIDs, current.ListVoterIDs()) {
		return refusal
	}
	activeCount := len(voterIDs) - len(n.listInactiveVoters(changed, n.config.ElectionTimeout))
	switch id := change.Member.ID; {
	case len(voterIDs) > maxVoterCount:
		return ErrTooManyVoters
	case change.Operation == OperationPromote && !n.isCaughtUp(id):
		return ErrLearnerBehind
	case change.Operation == OperationAdd && len(voterIDs) == 2:
		// As in etcd, a sole voter can add a second one directly, and then waits for it to start.
		return ""
	case activeCount < getMajority(len(voterIDs)):
		return ErrQuorumEndangered
	default:
		return ""
	}
}

func (n *Node) isCaughtUp(id uint64) bool {
	matchIndex := n.getProgress(id).Match
	return n.isActive(id, n.config.ElectionTimeout) && matchIndex > 0 && matchIndex+maxPromotionLag >= n.commitIndex
}

func (n *Node) listInactiveVoters(membership Membership, window time.Duration) []uint64 {
	return slices.DeleteFunc(membership.ListVoterIDs(), func(id uint64) bool { return n.isActive(id, window) })
}

// updateAbsence records the other voters as absent once the cluster has run on a bare majority for absenceTimeout,
// and clears the record as soon as one of them is back. It also writes an empty record after a change of the voters,
// because any change that the new voters commit ends the quorums of the previous ones.
func (n *Node) updateAbsence() {
	lead, membership := n.leadership, n.applied.Membership
	if len(lead.changes) > 0 || n.applied.Index < lead.lastChangeIndex {
		return
	}
	change := Change{Operation: operationSetAbsent}
	switch {
	case len(membership.PreviousVoterIDs) > 0:
	case len(membership.AbsentIDs) > 0:
		if !slices.ContainsFunc(membership.AbsentIDs, func(id uint64) bool { return n.isActive(id, n.config.ElectionTimeout) }) {
			return
		}
		n.logger.Info("an absent voter is back")
	default:
		voterCount := len(membership.ListVoterIDs())
		change.AbsentIDs = slices.DeleteFunc(n.listInactiveVoters(membership, absenceTimeout), func(id uint64) bool {
			return n.now-max(lead.startTime, lead.getFollower(id).lastResponseTime) < absenceTimeout
		})
		if len(change.AbsentIDs) == 0 || voterCount-len(change.AbsentIDs) != getMajority(voterCount) {
			return
		}
		n.logger.Warn("recording the absent voters", "absent", n.formatMembers(change.AbsentIDs))
	}
	lead.changes = append(lead.changes, record{kind: recordChange, payload: mustMarshalJSON(change)})
}

// ListMemberVersions returns the members as of appliedIndex, and the members after the changes that are logged and not
// applied, or nil if there are no such changes.
func (n *Node) ListMemberVersions() (applied, pending []Member, appliedIndex uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	membership := n.applied.Membership
	for _, logged := range n.loggedChanges {
		membership, _ = membership.applyChange(logged.change, logged.index)
		pending = membership.Members
	}
	return n.applied.Membership.Members, pending, n.applied.Index
}
