package simulation

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// checkDurability runs when p acknowledges a write. A majority of the voters must have synced a log that ends at or after
// p's last applied entry, by term and then by index. The voters can be any that were in force around that entry.
func (c *cluster) checkDurability(p *process) {
	_, _, applied := p.replica.GetConsensus().ListMemberVersions()
	isSyncedByMajority := func(voterIDs []uint64) bool {
		syncedCount := 0
		for _, id := range voterIDs {
			if !c.getMember(id).maxDurablePosition.IsBefore(applied) {
				syncedCount++
			}
		}
		return syncedCount >= membership.GetMajority(len(voterIDs))
	}
	known := p.lastStatus.Membership
	isDurable := isSyncedByMajority(known.ListVoterIDs()) || isSyncedByMajority(known.PreviousVoterIDs) ||
		slices.ContainsFunc(c.memberships, func(later membership.Membership) bool {
			return later.Index > known.Index && isSyncedByMajority(later.ListVoterIDs())
		})
	if !isDurable {
		c.reportViolation("member %d acknowledged a write, but no majority has synced entry %+v", p.member.id, applied)
	}
}

func (p *process) observeDurablePosition() (hasAdvanced bool) {
	position := p.replica.GetConsensus().GetDurablePosition()
	if hasAdvanced = p.member.maxDurablePosition.IsBefore(position); hasAdvanced {
		p.member.maxDurablePosition = position
	}
	return hasAdvanced
}
