package consensus

import (
	"math/bits"
	"slices"
)

// quorumRule defines the sets of voters that can elect a leader or commit an entry: any majority of VoterIDs that
// also contains a majority of the voters outside AbsentIDs.
//
// The second condition lets a cluster that runs on three of five voters survive the reboot of one of the three:
// every quorum then contains one of the other two, so they know everything that the rebooted member promised.
type quorumRule struct {
	// Index is the log index at which the rule was set.
	Index     uint64   `json:"index"`
	VoterIDs  []uint64 `json:"voterIDs"`
	AbsentIDs []uint64 `json:"absentIDs,omitempty"`
}

func getMajority(count int) int { return count/2 + 1 }

// getMaxAbsentCount returns how many absent voters a quorum of minimum size can contain.
func (r quorumRule) getMaxAbsentCount() int {
	return getMajority(len(r.VoterIDs)) - getMajority(len(r.VoterIDs)-len(r.AbsentIDs))
}

// isCoveredBy reports whether every quorum contains a reporter that has lost nothing, given that at most a minority
// of the voters has lost data.
func (r quorumRule) isCoveredBy(reports map[uint64]report) bool {
	var absent, trusted, unverified uint
	maxHiddenLossCount := (len(r.VoterIDs) - 1) / 2
	for bit, id := range r.VoterIDs {
		if slices.Contains(r.AbsentIDs, id) {
			absent |= 1 << bit
		}
		switch reported, found := reports[id]; {
		case !found:
		case reported.IsTrusted:
			trusted |= 1 << bit
		case len(reported.Rules) == 0:
			maxHiddenLossCount = max(0, maxHiddenLossCount-1)
		default:
			unverified |= 1 << bit
		}
	}
	for quorum := range uint(1) << len(r.VoterIDs) {
		isQuorum := bits.OnesCount(quorum) == getMajority(len(r.VoterIDs)) &&
			bits.OnesCount(quorum&absent) <= r.getMaxAbsentCount()
		if isQuorum && quorum&trusted == 0 && bits.OnesCount(quorum&unverified) <= maxHiddenLossCount {
			return false
		}
	}
	return true
}

// loggedChange is a configuration change that is in the local log and not applied yet.
type loggedChange struct {
	index  uint64
	change Change
}

// listQuorumRules returns the applied rule, followed by those that the unapplied part of the log would set. It is
// empty if this member has no state.
func (n *Node) listQuorumRules() []quorumRule {
	if n.applied.Index == 0 {
		return nil
	}
	membership := n.applied.Membership
	rules := []quorumRule{membership.getQuorumRule()}
	for _, logged := range n.loggedChanges {
		membership, _ = membership.applyChange(logged.change, logged.index)
		rules = append(rules, membership.getQuorumRule())
	}
	return rules
}

// admitResponse reports whether a vote or an acknowledgement from a member may reach Raft, which itself counts plain
// majorities. Within one campaign or leadership it admits only as many absent voters as a quorum may contain.
func (n *Node) admitResponse(from uint64) bool {
	if len(n.applied.Membership.AbsentIDs) == 0 && len(n.loggedChanges) == 0 || n.ignoresAbsence {
		return true
	}
	isAbsent := false
	for _, rule := range n.listQuorumRules() {
		if !slices.Contains(rule.AbsentIDs, from) {
			continue
		}
		isAbsent = true
		countedAbsent := 0
		for _, id := range rule.AbsentIDs {
			if id == from || id == n.id || slices.Contains(n.admittedAbsentIDs, id) {
				countedAbsent++
			}
		}
		if countedAbsent > rule.getMaxAbsentCount() {
			return false
		}
	}
	if isAbsent && !slices.Contains(n.admittedAbsentIDs, from) {
		n.admittedAbsentIDs = append(n.admittedAbsentIDs, from)
	}
	return true
}
