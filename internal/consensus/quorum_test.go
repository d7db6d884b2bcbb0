package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuorumCoverage(t *testing.T) {
	// Each character describes one voter: t trusted, u unverified, e empty, - unreachable, a absent and unreachable.
	for voters, expected := range map[string]bool{
		"u":     true,
		"e":     false,
		"et":    true,
		"eu":    true,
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
		"eeuuu": true,
		"eeett": false,
		"uttaa": true,
		"uutaa": false,
	} {
		var rule quorumRule
		reports := map[uint64]report{}
		for index, state := range voters {
			id := uint64(index + 1)
			rule.VoterIDs = append(rule.VoterIDs, id)
			switch state {
			case 't', 'u':
				reports[id] = report{IsTrusted: state == 't', Rules: []quorumRule{{}}}
			case 'e':
				reports[id] = report{}
			case 'a':
				rule.AbsentIDs = append(rule.AbsentIDs, id)
			}
		}
		require.Equal(t, expected, rule.isCoveredBy(reports), "voters %q", voters)
	}
}
