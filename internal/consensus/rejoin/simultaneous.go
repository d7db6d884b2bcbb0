package rejoin

import (
	"math/bits"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// maxEndDistance is four times the interval at which an idle leader appends an entry.
const maxEndDistance = 2 * time.Second

// findSimultaneousMajority returns the bits, by index in rule.VoterIDs, of the reporters that belong to a majority whose
// original logs end in one term within maxEndDistance. One of them is intact, so any other can lack only what it wrote
// after a snapshot of its disk from that period, which they all assume not to exist.
func findSimultaneousMajority(rule membership.QuorumRule, reports map[uint64]Report) (members uint) {
	for _, firstID := range rule.VoterIDs {
		first := reports[firstID]
		if first.EndUptime == nil {
			continue
		}
		var group uint
		for bit, id := range rule.VoterIDs {
			other := reports[id]
			if other.EndUptime == nil || other.Last.Term != first.Last.Term {
				continue
			}
			if distance := *other.EndUptime - *first.EndUptime; distance >= 0 && distance <= maxEndDistance {
				group |= 1 << bit
			}
		}
		if bits.OnesCount(group) >= membership.GetMajority(len(rule.VoterIDs)) {
			members |= group
		}
	}
	return members
}
