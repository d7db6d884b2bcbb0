package membership

import (
	"math/bits"
	"slices"
)

// QuorumRule defines the sets of voters that can elect a leader or commit an entry: any majority of VoterIDs that
// also contains a majority of the voters outside AbsentIDs.
//
// The second condition lets a cluster that runs on three of five voters survive the reboot of one of the three:
// every quorum then contains one of the other two, so they know everything that the rebooted member promised.
type QuorumRule struct {
	// Index is the log index at which the rule was set.
	Index     uint64   `json:"index"`
	VoterIDs  []uint64 `json:"voterIDs"`
	AbsentIDs []uint64 `json:"absentIDs,omitempty"`
	// PreviousVoterIDs are the voters that this rule replaced, if they differ. A member that has not applied the rule
	// can still win elections and commit entries with a majority of them, until a later change has committed.
	PreviousVoterIDs []uint64 `json:"previousVoterIDs,omitempty"`
}

// ListVoterIDs returns the voters of any of rules, in ascending order.
func ListVoterIDs(rules []QuorumRule) (ids []uint64) {
	for _, rule := range rules {
		ids = append(ids, rule.VoterIDs...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// GetMajority returns the smallest majority of count voters.
func GetMajority(count int) int { return count/2 + 1 }

// getMaxAbsentCount returns how many absent voters a quorum of minimum size can contain.
func (r QuorumRule) getMaxAbsentCount() int {
	return GetMajority(len(r.VoterIDs)) - GetMajority(len(r.VoterIDs)-len(r.AbsentIDs))
}

// getVoterMask returns the voters among ids, as a set in which bit i stands for VoterIDs[i].
func (r QuorumRule) getVoterMask(ids []uint64) (mask uint) {
	for bit, id := range r.VoterIDs {
		if slices.Contains(ids, id) {
			mask |= 1 << bit
		}
	}
	return mask
}

// IsQuorum reports whether the voters in mask can elect or commit, under this rule or under the previous voters with
// the help of a removed one.
func (r QuorumRule) IsQuorum(mask uint) bool {
	count := bits.OnesCount(mask)
	if count == GetMajority(len(r.VoterIDs)) && bits.OnesCount(mask&r.getVoterMask(r.AbsentIDs)) <= r.getMaxAbsentCount() {
		return true
	}
	remaining := r.getVoterMask(r.PreviousVoterIDs)
	removedCount := len(r.PreviousVoterIDs) - bits.OnesCount(remaining)
	return remaining != 0 && bits.OnesCount(mask&remaining)+removedCount >= GetMajority(len(r.PreviousVoterIDs))
}
