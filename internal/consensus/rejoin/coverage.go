package rejoin

import (
	"math/bits"
	"slices"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// listPossibleRules returns the newest applied rule among reports, and every later rule in any reporter's log. The
// rules of a log that ends before an applied epoch are outdated or given up, whatever their indexes.
func listPossibleRules(reports map[uint64]Report) []membership.QuorumRule {
	var rules []membership.QuorumRule
	var newestAppliedEpoch, newestAppliedIndex uint64
	for _, answer := range reports {
		newestAppliedEpoch = max(newestAppliedEpoch, answer.AppliedEpoch)
	}
	for _, answer := range reports {
		if len(answer.Rules) > 0 && max(answer.AppliedEpoch, GetEpoch(answer.Last.Term)) >= newestAppliedEpoch {
			newestAppliedIndex = max(newestAppliedIndex, answer.Rules[0].Index)
			rules = append(rules, answer.Rules...)
		}
	}
	return slices.DeleteFunc(rules, func(rule membership.QuorumRule) bool { return rule.Index < newestAppliedIndex })
}

// findFloor returns the end of the most recent log among the voters' reports.
func findFloor(reports map[uint64]Report) (floor logentry.Position) {
	for _, id := range membership.ListVoterIDs(listPossibleRules(reports)) {
		if answer := reports[id]; floor.IsBefore(answer.Last) && !answer.IsLearner {
			floor = answer.Last
		}
	}
	return floor
}

// isCoveredBy reports whether every quorum of rule contains a reporter that has lost nothing, given that at most a minority
// of the voters has lost data. The lost data can include additions of voters, so that minority can exceed the one of rule.
func isCoveredBy(rule membership.QuorumRule, reports map[uint64]Report) bool {
	var trusted, unverified uint
	for bit, id := range rule.VoterIDs {
		reported, found := reports[id]
		switch {
		case !found:
		case reported.IsTrusted:
			trusted |= 1 << bit
		case len(reported.Rules) == 0, reported.PriorVoterCount == UnknownVoterCount:
			// A known loss shows nothing about the other disks: the voters may be more than any reporter remembers.
		default:
			unverified |= 1 << bit
		}
	}
	trusted |= findSimultaneousMajority(rule, reports)
	for quorum := range uint(1) << len(rule.VoterIDs) {
		if quorum&trusted != 0 || !rule.IsQuorum(quorum) {
			continue
		}
		maxLossCount := (getMaxVoterCount(rule, reports, quorum, unverified) - 1) / 2
		if bits.OnesCount(quorum&unverified) <= maxLossCount {
			return false
		}
	}
	return true
}

// getMaxVoterCount returns the number of voters of which the unverified reporters in quorum must be a minority, if they
// have all lost data.
func getMaxVoterCount(rule membership.QuorumRule, reports map[uint64]Report, quorum, unverified uint) int {
	// A quorum of the previous voters cannot have committed a later change.
	if rule.PreviousVoterIDs = nil; !rule.IsQuorum(quorum) {
		return len(rule.VoterIDs)
	}
	priorVoterCount := membership.MaxVoterCount
	for bit, id := range rule.VoterIDs {
		if quorum&unverified&(1<<bit) != 0 {
			priorVoterCount = min(priorVoterCount, reports[id].PriorVoterCount)
		}
	}
	return max(priorVoterCount, len(rule.VoterIDs)+1)
}
