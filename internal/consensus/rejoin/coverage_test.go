package rejoin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

func TestQuorumCoverage(t *testing.T) {
	for voters, expected := range map[string]bool{
		"u":     true,
		"e":     false,
		"et":    true,
		"eu":    false,
		"u-":    false,
		"uu":    true,
		"uut-":  false,
		"uuu-":  false,
		"uuuu":  true,
		"euuu":  false,
		"euu":   false,
		"luu":   false,
		"ltt":   true,
		"l":     false,
		"ut-":   false,
		"utt":   true,
		"uuu":   true,
		"eeu":   false,
		"uta":   true,
		"uttt-": true,
		"utt--": false,
		"uttu-": false,
		"uuuuu": true,
		"uuuu-": false,
		"eettt": true,
		"eeuuu": false,
		"eeett": false,
		"uttaa": true,
		"uutaa": false,
	} {
		rule, reports := parseVoters(voters)
		require.Equal(t, expected, isCoveredBy(rule, reports), "voters %q", voters)
	}
}

func TestQuorumCoverageIncludesPreviousVoters(t *testing.T) {
	for _, test := range []struct {
		voters           string
		previousVoterIDs []uint64
		expected         bool
	}{
		{"e-tt", []uint64{1, 2, 3}, false},
		{"ett-", []uint64{1, 2, 3}, true},
		{"e-tt", []uint64{1, 2, 3, 4, 5}, false},
		{"ettt", []uint64{1, 2, 3, 4, 5}, true},
		// A removed member is never needed.
		{"uuuu", []uint64{1, 2, 3, 4, 5}, true},
		{"uu", []uint64{1, 2, 3}, true},
		{"u", []uint64{1, 2}, true},
	} {
		rule, reports := parseVoters(test.voters)
		rule.PreviousVoterIDs = test.previousVoterIDs
		require.Equal(t, test.expected, isCoveredBy(rule, reports), "%+v", test)
	}
}

// parseVoters numbers the voters from 1. Each character describes one: t trusted, u unverified, e empty,
// l aware of a loss, - unreachable, a absent and unreachable.
func parseVoters(voters string) (rule membership.QuorumRule, reports map[uint64]Report) {
	reports = map[uint64]Report{}
	for index, state := range voters {
		id := uint64(index + 1)
		rule.VoterIDs = append(rule.VoterIDs, id)
		switch state {
		case 't', 'u':
			reports[id] = Report{IsTrusted: state == 't', Rules: []membership.QuorumRule{{}}}
		case 'l':
			reports[id] = Report{PriorVoterCount: UnknownVoterCount, Rules: []membership.QuorumRule{{}}}
		case 'e':
			reports[id] = Report{}
		case 'a':
			rule.AbsentIDs = append(rule.AbsentIDs, id)
		}
	}
	return rule, reports
}

func TestRulesOfEarlierEpochAreNotPossible(t *testing.T) {
	currentLast := logentry.Position{Term: 1 << epochShift, Index: 20}
	current, logged := membership.QuorumRule{Index: 5, VoterIDs: []uint64{1, 2, 3}}, membership.QuorumRule{Index: 20, VoterIDs: []uint64{1, 2}}
	rules := listPossibleRules(map[uint64]Report{
		1: {Last: currentLast, AppliedEpoch: 1, Rules: []membership.QuorumRule{current}},
		2: {Last: currentLast, Rules: []membership.QuorumRule{{Index: 1, VoterIDs: []uint64{1}}, logged}},
		3: {Last: logentry.Position{Term: 2, Index: 900}, Rules: []membership.QuorumRule{{Index: 900, VoterIDs: []uint64{3, 4, 5}}}},
	})
	require.ElementsMatch(t, []membership.QuorumRule{current, logged}, rules)
}
