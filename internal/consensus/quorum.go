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
	// PreviousVoterIDs are the voters that this rule replaced, if they differ. A member that has not applied the rule
	// can still win elections and commit entries with a majority of them, until a later change has committed.
	PreviousVoterIDs []uint64 `json:"previousVoterIDs,omitempty"`
}

func getMajority(count int) int { return count/2 + 1 }

// getMaxAbsentCount returns how many absent voters a quorum of minimum size can contain.
func (r quorumRule) getMaxAbsentCount() int {
	return getMajority(len(r.VoterIDs)) - getMajority(len(r.VoterIDs)-len(r.AbsentIDs))
}

// getVoterMask returns the voters among ids, as a set in which bit i stands for VoterIDs[i].
func (r quorumRule) getVoterMask(ids []uint64) (mask uint) {
	for bit, id := range r.VoterIDs {
		if slices.Contains(ids, id) {
			mask |= 1 << bit
		}
	}
	return mask
}

// isQuorum reports whether the voters in mask can elect or commit, under this rule or under the previous voters with
// the help of a removed one.
func (r quorumRule) isQuorum(mask uint) bool {
	count := bits.OnesCount(mask)
	if count == getMajority(len(r.VoterIDs)) && bits.OnesCount(mask&r.getVoterMask(r.AbsentIDs)) <= r.getMaxAbsentCount() {
		return true
	}
	remaining := r.getVoterMask(r.PreviousVoterIDs)
	removedCount := len(r.PreviousVoterIDs) - bits.OnesCount(remaining)
	return remaining != 0 && bits.OnesCount(mask&remaining)+removedCount >= getMajority(len(r.PreviousVoterIDs))
}

// isCoveredBy reports whether every quorum contains a reporter that has lost nothing, given that at most a minority
// of the voters has lost data.
func (r quorumRule) isCoveredBy(reports map[uint64]report) bool {
	var trusted, unverified uint
	maxHiddenLossCount := (len(r.VoterIDs) - 1) / 2
	for bit, id := range r.VoterIDs {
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
		if quorum&trusted == 0 && bits.OnesCount(quorum&unverified) <= maxHiddenLossCount && r.isQuorum(quorum) {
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
