package rejoin

import (
	"math/bits"
	"slices"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// listPossibleRules returns the newest applied rule among reports, and every later rule in any reporter's log.
func listPossibleRules(reports map[uint64]Report) []membership.QuorumRule {
	var rules []membership.QuorumRule
	var newestAppliedIndex uint64
	for _, answer := range reports {
		if len(answer.Rules) > 0 {
			newestAppliedIndex = max(newestAppliedIndex, answer.Rules[0].Index)
			rules = append(rules, answer.Rules...)
		}
	}
	return slices.DeleteFunc(rules, func(rule membership.QuorumRule) bool { return rule.Index < newestAppliedIndex })
}

// isCoveredBy reports whether every quorum of rule contains a reporter that has lost nothing, given that at most a minority
// of the voters has lost data.
func isCoveredBy(rule membership.QuorumRule, reports map[uint64]Report) bool {
	var trusted, unverified uint
	maxHiddenLossCount := (len(rule.VoterIDs) - 1) / 2
	for bit, id := range rule.VoterIDs {
		reported, found := reports[id]
		switch {
		case !found:
		case reported.IsTrusted:
			trusted |= 1 << bit
		case len(reported.Rules) == 0:
			maxHiddenLossCount = max(0, maxHiddenLossCount-1)
		default:
			unverified |= 1 << bit
		}
	}
	for quorum := range uint(1) << len(rule.VoterIDs) {
		if quorum&trusted == 0 && bits.OnesCount(quorum&unverified) <= maxHiddenLossCount && rule.IsQuorum(quorum) {
			return false
		}
	}
	return true
}
